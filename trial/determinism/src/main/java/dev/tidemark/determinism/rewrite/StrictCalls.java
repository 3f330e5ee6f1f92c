package dev.tidemark.determinism.rewrite;

import java.util.Set;
import java.util.function.UnaryOperator;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Sends a class's calls of {@link Math} to {@link StrictMath}, and changes nothing else. It is for
 * the code that an engine generates, such as that of Flink's SQL expressions.
 */
public final class StrictCalls {
  /** These may round differently on another processor or JDK, or once compiled. So may pow. */
  static final String INEXACT =
      "sin cos tan asin acos atan atan2 sinh cosh tanh exp expm1 log log10 log1p cbrt hypot";

  private static final Set<String> METHODS = Set.of((INEXACT + " pow").split(" ", -1));

  private static final String JANINOS_LOADER =
      "org.codehaus.commons.compiler.util.reflect.ByteArrayClassLoader";

  private StrictCalls() {}

  public static byte[] in(byte[] classFile) {
    return rewritten(classFile, Calls::new);
  }

  /** If this is the loader in which Janino defines its classes, it is made to rewrite them. */
  public static byte[] inClassesOf(String name, byte[] classFile) {
    return name.equals(JANINOS_LOADER) ? rewritten(classFile, LookUps::new) : classFile;
  }

  private static byte[] rewritten(byte[] classFile, UnaryOperator<MethodVisitor> change) {
    ClassReader reader = new ClassReader(classFile);
    ClassWriter writer = new ClassWriter(reader, 0);
    reader.accept(
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            return change.apply(super.visitMethod(access, name, descriptor, signature, exceptions));
          }
        },
        0);
    return writer.toByteArray();
  }

  /** That loader takes each class file out of a map, and so casts it. */
  private static final class LookUps extends MethodVisitor {
    LookUps(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitTypeInsn(int opcode, String type) {
      super.visitTypeInsn(opcode, type);
      if (opcode == Opcodes.CHECKCAST && type.equals("[B")) {
        super.visitMethodInsn(
            Opcodes.INVOKESTATIC, Redirects.HOOKS + "GeneratedCode", "strict", "([B)[B", false);
      }
    }
  }

  private static final class Calls extends MethodVisitor {
    Calls(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean ofInterface) {
      boolean inexact = owner.equals("java/lang/Math") && METHODS.contains(name);
      super.visitMethodInsn(
          opcode, inexact ? "java/lang/StrictMath" : owner, name, descriptor, ofInterface);
    }
  }
}
