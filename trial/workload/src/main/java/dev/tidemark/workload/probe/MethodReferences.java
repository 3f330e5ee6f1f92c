package dev.tidemark.workload.probe;

import java.util.List;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodNode;

/** Turns {@code BLOCKED::contains} into a lambda, whose call can be probed. */
final class MethodReferences {
  private static final int ACCESS =
      Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC;

  private MethodReferences() {}

  static void spellOut(ClassNode type, ProbingLoader loader) {
    for (MethodNode method : List.copyOf(type.methods)) {
      int line = 0;
      for (AbstractInsnNode each : method.instructions) {
        if (each instanceof LineNumberNode start) {
          line = start.line;
        } else if (each instanceof InvokeDynamicInsnNode made
            && made.bsm.getName().equals("metafactory")
            && made.bsmArgs[1] instanceof Handle target
            && Probes.watches(target.getName(), loader.ofTexts())
            && !loader.copies(target.getOwner().replace('/', '.'))) {
          made.bsmArgs[1] = addLambda(type, target, Type.getArgumentTypes(made.desc), line);
        }
      }
    }
  }

  private static Handle addLambda(ClassNode type, Handle target, Type[] captured, int line) {
    boolean isStatic = target.getTag() == Opcodes.H_INVOKESTATIC;
    Type receiver = captured.length > 0 ? captured[0] : Type.getObjectType(target.getOwner());
    String descriptor =
        "(" + (isStatic ? "" : receiver.getDescriptor()) + target.getDesc().substring(1);
    String name = "reference$" + type.methods.size();
    GeneratorAdapter code =
        new GeneratorAdapter(
            type.visitMethod(ACCESS, name, descriptor, null, null), ACCESS, name, descriptor);
    code.visitLineNumber(line, code.mark());
    code.loadArgs();
    int call = target.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
    code.visitMethodInsn(
        isStatic ? Opcodes.INVOKESTATIC : call,
        target.getOwner(),
        target.getName(),
        target.getDesc(),
        target.isInterface());
    code.returnValue();
    return new Handle(
        Opcodes.H_INVOKESTATIC,
        type.name,
        name,
        descriptor,
        (type.access & Opcodes.ACC_INTERFACE) != 0);
  }
}
