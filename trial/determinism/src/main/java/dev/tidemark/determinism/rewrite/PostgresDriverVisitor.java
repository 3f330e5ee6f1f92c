package dev.tidemark.determinism.rewrite;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Lets PostgreSQL's own driver run in a trial. It reports its connections and batches to {@code
 * hooks.PostgresDriver}, and does without its threads, its password file and the size of the heap.
 */
public final class PostgresDriverVisitor extends ClassVisitor {
  private static final String PACKAGE = "org/postgresql/";
  private static final String HOOKS = Redirects.HOOKS + "PostgresDriver";
  private static final String SETTINGS = "Ljava/util/Properties;";

  /** The hook that each method calls first. */
  private static final Map<String, String> REPORTED =
      Map.of(
          "jdbc/PgStatement.addBatch", "addsToBatch",
          "jdbc/PgPreparedStatement.addBatch", "addsToBatch",
          "jdbc/PgStatement.clearBatch", "clearsBatch",
          "jdbc/PgStatement.close", "clearsBatch",
          "jdbc/PgStatement.executeBatch", "executesBatch",
          "jdbc/PgStatement.executeLargeBatch", "executesBatch",
          "jdbc/PgStatement.executeInternal", "executesOnce");

  /** All that each of these methods returns, in whichever releases have it. */
  private static final Map<String, Object> ANSWERED =
      Map.of(
          "Driver.timeout",
          0L,
          "jdbc/PgStatement.setQueryTimeoutMs",
          "nothing",
          "jdbcurlresolver/PgPassParser.getPassword",
          "",
          "util/PGPropertyPasswordParser.getPassword",
          "",
          "util/PGPropertyMaxResultBufferParser.parseProperty",
          -1L,
          "util/LazyCleaner.startThread",
          true,
          "util/LazyCleanerImpl.startThread",
          true);

  private final String owner;

  private PostgresDriverVisitor(ClassVisitor next, String owner) {
    super(Opcodes.ASM9, next);
    this.owner = owner;
  }

  /** Any other class is returned as it is. The driver may have been moved under another package. */
  public static byte[] rewrite(String className, byte[] classFile) {
    String owner = className.replace('.', '/');
    if (!owner.contains(PACKAGE)) {
      return classFile;
    }
    ClassReader reader = new ClassReader(classFile);
    ClassWriter writer = new ClassWriter(reader, ClassWriter.COMPUTE_MAXS);
    reader.accept(new PostgresDriverVisitor(writer, owner), 0);
    return writer.toByteArray();
  }

  @Override
  public @Nullable MethodVisitor visitMethod(
      int access, String name, String descriptor, String signature, String[] exceptions) {
    MethodVisitor code = super.visitMethod(access, name, descriptor, signature, exceptions);
    String method = owner.substring(owner.indexOf(PACKAGE) + PACKAGE.length()) + "." + name;
    Object answer = ANSWERED.get(method);
    String hook = REPORTED.get(method);
    if (answer != null) {
      code.visitCode();
      code.visitLdcInsn(answer);
      code.visitInsn(Type.getReturnType(descriptor).getOpcode(Opcodes.IRETURN));
      code.visitMaxs(0, 0);
      code.visitEnd();
      return null;
    }
    if (hook == null && !method.equals("Driver.makeConnection")) {
      return code;
    }
    return new MethodVisitor(Opcodes.ASM9, code) {
      @Override
      public void visitCode() {
        super.visitCode();
        if (hook == null) {
          replaceSettings(code);
        } else {
          code.visitVarInsn(Opcodes.ALOAD, 0);
          code.visitMethodInsn(Opcodes.INVOKESTATIC, HOOKS, hook, "(Ljava/lang/Object;)V", false);
        }
      }
    };
  }

  private void replaceSettings(MethodVisitor code) {
    code.visitVarInsn(Opcodes.ALOAD, 1);
    code.visitLdcInsn(Type.getObjectType(owner));
    String descriptor = "(" + SETTINGS + "Ljava/lang/Class;)" + SETTINGS;
    code.visitMethodInsn(Opcodes.INVOKESTATIC, HOOKS, "connects", descriptor, false);
    code.visitVarInsn(Opcodes.ASTORE, 1);
  }
}
