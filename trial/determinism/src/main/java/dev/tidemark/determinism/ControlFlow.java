package dev.tidemark.determinism;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;

/** Which instructions of a method may run after which. */
final class ControlFlow {
  private ControlFlow() {}

  /** The positions of the instructions on any path from a start up to a barrier. */
  static BitSet reached(
      MethodNode method, List<AbstractInsnNode> starts, Predicate<AbstractInsnNode> isBarrier) {
    BitSet reached = new BitSet();
    Deque<AbstractInsnNode> waiting = new ArrayDeque<>(starts);
    while (!waiting.isEmpty()) {
      AbstractInsnNode step = waiting.remove();
      int position = method.instructions.indexOf(step);
      if (!reached.get(position) && !isBarrier.test(step)) {
        reached.set(position);
        waiting.addAll(after(method, step));
      }
    }
    return reached;
  }

  /** For each position, the least that a count, which starts at 0, can be on the way there. */
  static int[] leastCounts(MethodNode method, ToIntFunction<AbstractInsnNode> change) {
    int[] least = new int[method.instructions.size()];
    Arrays.fill(least, 1, least.length, Integer.MAX_VALUE);
    Deque<AbstractInsnNode> waiting = new ArrayDeque<>(List.of(method.instructions.getFirst()));
    while (!waiting.isEmpty()) {
      AbstractInsnNode step = waiting.remove();
      int count = Math.max(0, least[method.instructions.indexOf(step)] + change.applyAsInt(step));
      List<AbstractInsnNode> following = new ArrayList<>(after(method, step));
      method.tryCatchBlocks.stream()
          .filter(block -> block.start.equals(step))
          .forEach(block -> following.add(block.handler));
      for (AbstractInsnNode next : following) {
        int position = method.instructions.indexOf(next);
        if (count < least[position]) {
          least[position] = count;
          waiting.add(next);
        }
      }
    }
    return least;
  }

  /**
   * A {@code catch} is taken to follow the end of its block. The copy of a {@code finally} for
   * exceptions follows nothing, since its other copies stand for it.
   */
  private static List<AbstractInsnNode> after(MethodNode method, AbstractInsnNode step) {
    List<AbstractInsnNode> next = nextWithoutThrowing(step);
    method.tryCatchBlocks.stream()
        .filter(block -> block.type != null && block.end.getPrevious().equals(step))
        .forEach(block -> next.add(block.handler));
    return next;
  }

  static List<AbstractInsnNode> nextWithoutThrowing(AbstractInsnNode step) {
    List<AbstractInsnNode> next = new ArrayList<>();
    if (step instanceof TableSwitchInsnNode choice) {
      next.addAll(choice.labels);
      next.add(choice.dflt);
    } else if (step instanceof LookupSwitchInsnNode choice) {
      next.addAll(choice.labels);
      next.add(choice.dflt);
    } else if (goesOn(step.getOpcode()) && step.getNext() != null) {
      next.add(step.getNext());
    }
    if (step instanceof JumpInsnNode jump) {
      next.add(jump.label);
    }
    return next;
  }

  private static boolean goesOn(int opcode) {
    return opcode != Opcodes.GOTO
        && opcode != Opcodes.ATHROW
        && (opcode < Opcodes.IRETURN || opcode > Opcodes.RETURN);
  }
}
