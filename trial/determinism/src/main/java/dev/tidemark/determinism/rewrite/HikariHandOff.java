package dev.tidemark.determinism.rewrite;

import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * HikariCP opens a connection on a pool's thread, which spins until the borrower takes it. In a
 * trial that work runs inside the borrower's own call, so the connection must wait in a queue.
 */
final class HikariHandOff {
  private static final String BAG = "com/zaxxer/hikari/util/ConcurrentBag";
  private static final String DIRECT = "java/util/concurrent/SynchronousQueue";
  private static final String QUEUED = "java/util/concurrent/LinkedBlockingQueue";

  private HikariHandOff() {}

  /** Any other class stays as it is. */
  static byte[] queued(byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    if (!reader.getClassName().endsWith(BAG)) {
      return classFile;
    }
    ClassNode bag = new ClassNode();
    reader.accept(new ClassRemapper(bag, new SimpleRemapper(Opcodes.ASM9, DIRECT, QUEUED)), 0);
    for (MethodNode method : bag.methods) {
      for (AbstractInsnNode step : method.instructions.toArray()) {
        if (step instanceof MethodInsnNode call
            && call.owner.equals(QUEUED)
            && call.desc.equals("(Z)V")) {
          // The queue has no choice of fairness.
          method.instructions.insertBefore(call, new InsnNode(Opcodes.POP));
          call.desc = "()V";
        }
      }
    }
    ClassWriter writer = new ClassWriter(0);
    bag.accept(writer);
    return writer.toByteArray();
  }
}
