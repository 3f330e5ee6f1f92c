package dev.tidemark.workload.probe;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Guesses what a library compares a model's number with: a constant of the method that is called,
 * or one that the model may have built its receiver from. A wrong guess only changes a few events.
 */
final class ForeignLimits {
  private static final int MOST = 8;
  private static final Set<String> NUMBERS =
      Set.of(
          "int",
          "long",
          "float",
          "double",
          "java.lang.Integer",
          "java.lang.Long",
          "java.lang.Double",
          "java.lang.Number",
          "java.lang.Comparable",
          "java.math.BigDecimal");

  private final ClassLoader userCode;
  private final Set<BigDecimal> own = new LinkedHashSet<>();
  private final Map<String, List<BigDecimal>> byCall = new HashMap<>();

  ForeignLimits(ClassLoader userCode) {
    this.userCode = userCode;
  }

  static boolean mayCompare(MethodInsnNode call) {
    return !call.owner.startsWith("dev/tidemark/api/")
        && !call.name.equals("<init>")
        && (!isOfTheJdk(call.owner) || call.desc.endsWith(")Z"))
        && Stream.of(Type.getArgumentTypes(call.desc))
            .anyMatch(type -> NUMBERS.contains(type.getClassName()));
  }

  static String nameOf(MethodInsnNode call) {
    return call.owner
        + " "
        + call.name
        + (call.getOpcode() == Opcodes.INVOKESTATIC ? " static" : "");
  }

  void readOwn(ClassNode type) {
    constantsOf(type.methods.stream()).forEach(own::add);
  }

  /** By a call's {@link #nameOf name}. */
  List<BigDecimal> of(String call) {
    return byCall.computeIfAbsent(
        call,
        first -> {
          String[] parts = call.split(" ", -1);
          return Stream.concat(
                  constantsIn(parts[0], parts[1]).limit(MOST),
                  own.stream().limit(parts.length > 2 ? 0 : MOST))
              .distinct()
              .toList();
        });
  }

  /** The JDK's code is left unread, since it differs between runners. */
  private Stream<BigDecimal> constantsIn(String owner, String method) {
    try (InputStream file =
        isOfTheJdk(owner) ? null : userCode.getResourceAsStream(owner + ".class")) {
      if (file == null) {
        return Stream.empty();
      }
      ClassNode type = new ClassNode();
      new ClassReader(file).accept(type, ClassReader.SKIP_DEBUG);
      return constantsOf(
          type.methods.stream()
              .filter(each -> each.name.equals(method) || each.name.startsWith("<")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isOfTheJdk(String owner) {
    return owner.matches("(javax?|jdk|sun)/.*");
  }

  private static Stream<BigDecimal> constantsOf(Stream<MethodNode> methods) {
    return methods
        .flatMap(method -> Stream.of(method.instructions.toArray()))
        .map(ForeignLimits::pushedBy)
        .filter(text -> text.matches("-?\\d{1,18}(\\.\\d{1,9})?"))
        .map(BigDecimal::new)
        .distinct();
  }

  private static String pushedBy(AbstractInsnNode instruction) {
    if (instruction instanceof LdcInsnNode constant) {
      return constant.cst instanceof Double number && Double.isFinite(number)
          ? new BigDecimal(number).toPlainString()
          : constant.cst.toString();
    }
    return instruction instanceof IntInsnNode small && small.getOpcode() != Opcodes.NEWARRAY
        ? String.valueOf(small.operand)
        : "";
  }
}
