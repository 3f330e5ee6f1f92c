package dev.tidemark.explain.trace;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodNode;

/** The writes to a function's state that may have been forgotten before one of its lines. */
final class MissingWrites {
  private record Argument(String words, Consumer<MethodVisitor> push) {}

  /** The kind of state, and the erased types of its key or value, and of a map's value. */
  private static final Pattern STATE =
      Pattern.compile(
          "Lorg/apache/flink/api/common/state/(Value|Map|List)State<(L[^<;]+)(?:<.*?>)?;(L[^<;]+)?.*");

  private static final Map<String, String> BOXES =
      Map.of(
          "I", "java/lang/Integer",
          "J", "java/lang/Long",
          "D", "java/lang/Double",
          "Z", "java/lang/Boolean");

  private final ClassNode type;
  private final List<LocalVariableNode> variables = new ArrayList<>();
  private final List<Slips.Slip> all = new ArrayList<>();

  private MissingWrites(ClassNode type) {
    this.type = type;
  }

  /**
   * @param locals the types of the frame before the instruction, by slot
   */
  static List<Slips.Slip> before(
      AbstractInsnNode at, ClassNode type, MethodNode method, List<Object> locals) {
    MissingWrites writes = new MissingWrites(type);
    if ((method.access & Opcodes.ACC_STATIC) != 0 || method.name.matches("<init>|open|close")) {
      return List.of();
    }
    for (int slot = 1; slot < locals.size(); slot++) {
      LocalVariableNode variable = Slips.variableAt(method, at, slot);
      if (variable != null && !locals.get(slot).equals(Opcodes.TOP)) {
        writes.variables.add(variable);
      }
    }
    for (FieldNode field : type.fields) {
      Matcher state = STATE.matcher(String.valueOf(field.signature));
      if (state.matches() && (field.access & Opcodes.ACC_STATIC) == 0) {
        writes.addFor(field, state);
      }
    }
    return writes.all;
  }

  private void addFor(FieldNode field, Matcher state) {
    add(field, "clear", List.of());
    for (Argument first : argumentsOf(state.group(2))) {
      if (!state.group(1).equals("Map")) {
        add(field, state.group(1).equals("Value") ? "update" : "add", List.of(first));
        continue;
      }
      add(field, "remove", List.of(first));
      argumentsOf(state.group(3)).forEach(value -> add(field, "put", List.of(first, value)));
    }
  }

  private List<Argument> argumentsOf(String wanted) {
    List<Argument> fitting = new ArrayList<>();
    if ("Ljava/lang/Boolean".equals(wanted)) {
      fitting.add(new Argument("true", code -> box(code, "Z", Opcodes.ICONST_1)));
    }
    for (LocalVariableNode variable : variables) {
      if (variable.desc.equals(wanted + ";") || ("L" + BOXES.get(variable.desc)).equals(wanted)) {
        fitting.add(
            new Argument(
                variable.name,
                code -> {
                  code.visitVarInsn(
                      Type.getType(variable.desc).getOpcode(Opcodes.ILOAD), variable.index);
                  box(code, variable.desc, Opcodes.NOP);
                }));
      }
    }
    return fitting;
  }

  private static void box(MethodVisitor code, String descriptor, int first) {
    code.visitInsn(first);
    String box = BOXES.get(descriptor);
    if (box != null) {
      code.visitMethodInsn(
          Opcodes.INVOKESTATIC, box, "valueOf", "(" + descriptor + ")L" + box + ";", false);
    }
  }

  private void add(FieldNode field, String name, List<Argument> arguments) {
    String words =
        "with %s.%s(%s) before this line"
            .formatted(
                field.name,
                name,
                arguments.stream().map(Argument::words).collect(Collectors.joining(", ")));
    all.add(
        new Slips.Slip(
            new Trace.Way(words, 1),
            code -> {
              code.visitVarInsn(Opcodes.ALOAD, 0);
              code.visitFieldInsn(Opcodes.GETFIELD, type.name, field.name, field.desc);
              arguments.forEach(each -> each.push.accept(code));
              code.visitMethodInsn(
                  Opcodes.INVOKEINTERFACE,
                  Type.getType(field.desc).getInternalName(),
                  name,
                  "(" + "Ljava/lang/Object;".repeat(arguments.size()) + ")V",
                  true);
            }));
  }
}
