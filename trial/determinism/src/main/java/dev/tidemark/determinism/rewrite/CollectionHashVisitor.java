package dev.tidemark.determinism.rewrite;

import dev.tidemark.determinism.runtime.CollectionHashes;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Passes what a collection's {@code hashCode} returns through {@link CollectionHashes}. */
final class CollectionHashVisitor extends ClassVisitor {
  private CollectionHashVisitor(ClassVisitor next) {
    super(Opcodes.ASM9, next);
  }

  static byte[] rewrite(ClassReader reader) {
    ClassWriter writer = new ClassWriter(reader, 0);
    reader.accept(new CollectionHashVisitor(writer), 0);
    return writer.toByteArray();
  }

  @Override
  public MethodVisitor visitMethod(
      int access, String name, String descriptor, String signature, String[] exceptions) {
    MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
    if (!name.equals("hashCode") || !descriptor.equals("()I")) {
      return next;
    }
    return new MethodVisitor(Opcodes.ASM9, next) {
      @Override
      public void visitInsn(int opcode) {
        if (opcode == Opcodes.IRETURN) {
          String hashes = Type.getInternalName(CollectionHashes.class);
          super.visitVarInsn(Opcodes.ALOAD, 0);
          super.visitMethodInsn(
              Opcodes.INVOKESTATIC, hashes, "agreed", "(ILjava/lang/Object;)I", false);
        }
        super.visitInsn(opcode);
      }

      @Override
      public void visitMaxs(int maxStack, int maxLocals) {
        super.visitMaxs(maxStack + 1, maxLocals);
      }
    };
  }
}
