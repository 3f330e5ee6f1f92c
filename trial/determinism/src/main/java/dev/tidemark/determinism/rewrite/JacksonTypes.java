package dev.tidemark.determinism.rewrite;

import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Jackson turns the class of each value that it reads into a type, through a cache that notes every
 * hit. A factory now remembers the last type that it made of a plain class.
 */
final class JacksonTypes {
  static final String CLASS = "/databind/type/TypeFactory";

  private JacksonTypes() {}

  static void remember(ClassNode factory) {
    for (MethodNode method : factory.methods) {
      if (method.name.equals("constructType")
          && method.desc.startsWith("(Ljava/lang/reflect/Type;)L")
          && RepeatedLookUps.isStraight(method)) {
        remember(factory, method);
      }
    }
  }

  /** Threads may share a factory, so the answer is read once, and holds its own question. */
  private static void remember(ClassNode factory, MethodNode method) {
    Type javaType = Type.getReturnType(method.desc);
    FieldNode last = RepeatedLookUps.addField(factory, "Type", javaType);

    MethodNode after = new MethodNode();
    Label notPlain = new Label();
    jumpUnlessItIsOfTheArgument(after, javaType, notPlain);
    after.visitInsn(Opcodes.DUP);
    after.visitVarInsn(Opcodes.ALOAD, 0);
    after.visitInsn(Opcodes.SWAP);
    after.visitFieldInsn(Opcodes.PUTFIELD, factory.name, last.name, last.desc);
    RepeatedLookUps.landWith(after, javaType, notPlain);
    RepeatedLookUps.beforeTheReturn(method, after);

    MethodNode before = new MethodNode();
    Label other = new Label();
    RepeatedLookUps.load(before, 0, factory, last);
    jumpUnlessItIsOfTheArgument(before, javaType, other);
    before.visitInsn(Opcodes.ARETURN);
    RepeatedLookUps.landWith(before, javaType, other);
    before.visitInsn(Opcodes.POP);
    method.instructions.insert(before.instructions);
  }

  /** Tests the type on the stack, and leaves it there. */
  private static void jumpUnlessItIsOfTheArgument(MethodVisitor code, Type javaType, Label label) {
    code.visitInsn(Opcodes.DUP);
    code.visitJumpInsn(Opcodes.IFNULL, label);
    code.visitInsn(Opcodes.DUP);
    code.visitMethodInsn(
        Opcodes.INVOKEVIRTUAL,
        javaType.getInternalName(),
        "getRawClass",
        "()Ljava/lang/Class;",
        false);
    code.visitVarInsn(Opcodes.ALOAD, 1);
    code.visitJumpInsn(Opcodes.IF_ACMPNE, label);
  }
}
