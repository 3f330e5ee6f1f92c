package dev.tidemark.determinism.rewrite;

import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** The rewriting that every class gets: redirected calls, and a world for its real initialiser. */
final class CallsVisitor extends ClassVisitor {
  /** The most that any inserted code pushes. Cheaper than having the maximum computed. */
  private static final int EXTRA_STACK_SLOTS = 4;

  private final Redirects redirects;
  private final String className;
  private final int version;
  private final boolean outlivesTrial;

  CallsVisitor(ClassVisitor next, ClassReader reader, Redirects redirects) {
    this(next, reader, redirects, true);
  }

  CallsVisitor(ClassVisitor next, ClassReader reader, Redirects redirects, boolean outlivesTrial) {
    super(Opcodes.ASM9, next);
    this.outlivesTrial = outlivesTrial;
    this.redirects = redirects;
    this.className = reader.getClassName();
    this.version = reader.readUnsignedShort(6);
  }

  @Override
  public MethodVisitor visitMethod(
      int access, String name, String descriptor, String signature, String[] exceptions) {
    MethodVisitor next =
        new MethodVisitor(
            Opcodes.ASM9, super.visitMethod(access, name, descriptor, signature, exceptions)) {
          @Override
          public void visitMaxs(int maxStack, int maxLocals) {
            super.visitMaxs(maxStack + EXTRA_STACK_SLOTS, maxLocals);
          }
        };
    if (outlivesTrial && name.equals("<clinit>")) {
      next = new OnceOnlyInitialiser(next, className, version);
    } else if (AppenderCall.is(className, name)) {
      next = new AppenderCall(next, version);
    }
    // Kryo's identity maps never reveal a hash, and old ones break on many equal hashes.
    if (className.contains("kryo/util/")) {
      return next;
    }
    next = new CallRewriter(next, redirects, className);
    return redirects == Redirects.PIPELINE && !KnownLibraries.hasInternalName(className)
        ? new SpinMarker(next)
        : next;
  }
}
