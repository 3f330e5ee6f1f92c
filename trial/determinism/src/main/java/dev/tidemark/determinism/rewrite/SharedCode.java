package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.HOOKS;

import java.util.regex.Pattern;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodNode;

/** Tells {@code TaskManagers} while a method runs that takes a lock, or swaps an atomic value. */
final class SharedCode extends MethodNode {
  private static final Pattern EXCLUDES =
      Pattern.compile(
          "lock.*|tryLock|writeLock|.*ompareAnd.*|getAnd(Set|Update|Accumulate)|(update|accumulate)AndGet");

  private final MethodVisitor next;
  private final String className;
  private final int classVersion;
  private boolean shared;

  SharedCode(
      MethodVisitor next,
      String className,
      int classVersion,
      int access,
      String name,
      String descriptor) {
    super(Opcodes.ASM9, access, name, descriptor, null, null);
    this.next = next;
    this.className = className;
    this.classVersion = classVersion;
    shared = (access & Opcodes.ACC_SYNCHRONIZED) != 0;
  }

  @Override
  public void visitInsn(int opcode) {
    shared |= opcode == Opcodes.MONITORENTER;
    super.visitInsn(opcode);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String method, String descriptor, boolean isInterface) {
    shared |= owner.startsWith("java/util/concurrent/") && EXCLUDES.matcher(method).matches();
    super.visitMethodInsn(opcode, owner, method, descriptor, isInterface);
  }

  @Override
  public void visitEnd() {
    accept(shared && !name.startsWith("<") ? new Announced() : next);
  }

  private final class Announced extends Bracket {
    Announced() {
      super(next, classVersion);
    }

    @Override
    void enter() {
      if (KnownLibraries.hasInternalName(className)) {
        call(HOOKS + "TaskManagers", "enterLibrarysSharedCode", "()V");
      } else {
        visitLdcInsn(className);
        call(HOOKS + "TaskManagers", "enterSharedCode", "(Ljava/lang/String;)V");
      }
    }

    @Override
    void leave() {
      boolean ofLibrary = KnownLibraries.hasInternalName(className);
      call(
          HOOKS + "TaskManagers", ofLibrary ? "leaveLibrarysSharedCode" : "leaveSharedCode", "()V");
    }
  }
}
