package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.HOOKS;

import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Has Flink's splitter of generated code ask {@code SplitCode}, which remembers its answers. */
final class CodeSplitterVisitor extends ClassVisitor {
  static final String CLASS = "org/apache/flink/table/codesplit/JavaCodeSplitter";

  private static final String NAMES = "org/apache/flink/table/codesplit/CodeSplitUtil";
  private static final String COUNTER = "Ljava/util/concurrent/atomic/AtomicLong;";
  private static final String SPLIT = "(Ljava/lang/String;II)Ljava/lang/String;";

  private CodeSplitterVisitor(ClassVisitor next) {
    super(Opcodes.ASM9, next);
  }

  static byte[] rewrite(ClassReader reader) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    reader.accept(new CodeSplitterVisitor(writer), 0);
    return writer.toByteArray();
  }

  @Override
  public MethodVisitor visitMethod(
      int access, String method, String descriptor, String signature, String[] exceptions) {
    MethodVisitor next = super.visitMethod(access, method, descriptor, signature, exceptions);
    return new MethodVisitor(Opcodes.ASM9, next) {
      @Override
      public void visitMethodInsn(
          int opcode, String owner, String name, String called, boolean isInterface) {
        if (!owner.equals(CLASS) || !name.equals("splitImpl") || !called.equals(SPLIT)) {
          super.visitMethodInsn(opcode, owner, name, called, isInterface);
          return;
        }
        super.visitLdcInsn(new Handle(Opcodes.H_INVOKESTATIC, owner, name, called, false));
        super.visitMethodInsn(Opcodes.INVOKESTATIC, NAMES, "getCounter", "()" + COUNTER, false);
        String hook = SPLIT.replace(")", "Ljava/lang/invoke/MethodHandle;" + COUNTER + ")");
        super.visitMethodInsn(Opcodes.INVOKESTATIC, HOOKS + "SplitCode", "of", hook, false);
      }
    };
  }
}
