package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.HOOKS;

import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Has Flink's parser tell of each statement of SQL that it is given, whoever gives it. */
final class SqlParserVisitor extends ClassVisitor {
  static final String CLASS = "org/apache/flink/table/planner/delegation/ParserImpl";

  private SqlParserVisitor(ClassVisitor next) {
    super(Opcodes.ASM9, next);
  }

  static byte[] rewrite(ClassReader reader) {
    ClassWriter writer = new ClassWriter(0);
    reader.accept(new SqlParserVisitor(writer), 0);
    return writer.toByteArray();
  }

  @Override
  public MethodVisitor visitMethod(
      int access, String method, String descriptor, String signature, String[] exceptions) {
    MethodVisitor next = super.visitMethod(access, method, descriptor, signature, exceptions);
    if (!method.equals("parse") || !descriptor.startsWith("(Ljava/lang/String;)")) {
      return next;
    }
    return new MethodVisitor(Opcodes.ASM9, next) {
      @Override
      public void visitCode() {
        super.visitCode();
        super.visitVarInsn(Opcodes.ALOAD, 1);
        super.visitMethodInsn(
            Opcodes.INVOKESTATIC,
            HOOKS + "ParsedSql",
            "note",
            "(Ljava/lang/String;)Ljava/lang/String;",
            false);
        super.visitVarInsn(Opcodes.ASTORE, 1);
      }
    };
  }
}
