package dev.tidemark.determinism.rewrite;

import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** A loop that only reads can be ended only by another thread, so each of its turns is a wait. */
final class SpinMarker extends MethodVisitor {
  private static final String WAITS = "dev/tidemark/determinism/hooks/Waits";
  private static final Set<String> READERS =
      Set.of("get", "size", "isEmpty", "isDone", "getCount", "availablePermits", "sum");

  /** Those that have had no write and no other call since. */
  private final Set<Label> idle = new HashSet<>();

  SpinMarker(MethodVisitor next) {
    super(Opcodes.ASM9, next);
  }

  @Override
  public void visitLabel(Label label) {
    idle.add(label);
    super.visitLabel(label);
  }

  @Override
  public void visitJumpInsn(int opcode, Label target) {
    if (idle.contains(target)) {
      super.visitMethodInsn(Opcodes.INVOKESTATIC, WAITS, "spin", "()V", false);
    }
    super.visitJumpInsn(opcode, target);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    boolean reads = owner.startsWith("java/util/") && READERS.contains(name);
    if (!reads && !UseAnnouncer.callsInto(owner)) {
      idle.clear();
    }
    super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
  }

  @Override
  public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
    if (opcode == Opcodes.PUTFIELD || opcode == Opcodes.PUTSTATIC) {
      idle.clear();
    }
    super.visitFieldInsn(opcode, owner, name, descriptor);
  }

  @Override
  public void visitVarInsn(int opcode, int slot) {
    if (opcode >= Opcodes.ISTORE) {
      idle.clear();
    }
    super.visitVarInsn(opcode, slot);
  }

  @Override
  public void visitIincInsn(int slot, int increment) {
    idle.clear();
    super.visitIincInsn(slot, increment);
  }
}
