package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.HOOKS;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Puts a guard wherever the JVM would initialise a class that is reset: on entry to its static
 * methods and constructors, and before other code uses its static fields.
 */
final class GuardInserter extends MethodVisitor {
  private final Plans plans;
  private final String className;
  private final @Nullable Shape guardedOnEntry;
  private final Origin origin;

  GuardInserter(
      MethodVisitor next,
      Plans plans,
      String className,
      @Nullable Shape guardedOnEntry,
      boolean hasFrames,
      Origin origin) {
    // An engine may catch such an error and go on, as a format that skips bad records does.
    super(
        Opcodes.ASM9,
        hasFrames ? new HandlerWatcher(next, origin == Origin.ENGINE ? "Troubles" : "Gate") : next);
    this.plans = plans;
    this.className = className;
    this.guardedOnEntry = guardedOnEntry;
    this.origin = origin;
  }

  static void guard(MethodVisitor code, String through, Shape target) {
    String owner = target.isInterface() ? target.holder() : through;
    code.visitMethodInsn(Opcodes.INVOKESTATIC, owner, target.guard(), "()V", false);
  }

  @Override
  public void visitCode() {
    super.visitCode();
    if (guardedOnEntry != null) {
      guard(mv, className, guardedOnEntry);
    }
  }

  @Override
  public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
    boolean reads = opcode == Opcodes.GETSTATIC;
    boolean generated = origin == Origin.GENERATED;
    if (origin != Origin.ENGINE && reads && name.equals("in") && owner.equals("java/lang/System")) {
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, HOOKS + "Machine", name, "()" + descriptor, false);
      return;
    }
    Shape target = reads || opcode == Opcodes.PUTSTATIC ? plans.resetOwner(owner, name) : null;
    if (generated && owner.equals(className)) {
      target = null;
    } else if (generated && target != null && !target.isInterface()) {
      // Its loader may hold a copy of the owner, which has a real initialiser and no guard.
      super.visitLdcInsn(Type.getObjectType(owner));
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, HOOKS + "Statics", "beforeAccess", "(Ljava/lang/Object;)V", false);
    } else if (target != null
        && (guardedOnEntry == null || !target.name().equals(guardedOnEntry.name()))) {
      guard(mv, owner, target);
    }
    String holder = target != null && target.isInterface() ? target.holder() : owner;
    super.visitFieldInsn(opcode, holder, name, descriptor);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    if (origin != Origin.ENGINE
        && name.equals("forName")
        && owner.equals("java/lang/Class")
        && descriptor.startsWith("(Ljava/lang/String;)")) {
      super.visitLdcInsn(Type.getObjectType(className));
      String withCaller = "(Ljava/lang/String;Ljava/lang/Class;)Ljava/lang/Class;";
      super.visitMethodInsn(opcode, HOOKS + "Statics", name, withCaller, false);
    } else {
      super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
    }
  }
}
