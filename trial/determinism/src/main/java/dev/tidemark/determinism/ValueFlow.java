package dev.tidemark.determinism;

import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Which instructions of a method make the values that each other one takes. Local variables and
 * casts are seen through, and an argument's maker is a {@link VarInsnNode}.
 */
final class ValueFlow {
  private final boolean isStatic;
  private final Map<AbstractInsnNode, List<? extends SourceValue>> operands = new HashMap<>();
  private final Set<AbstractInsnNode> withEmptyStack = new HashSet<>();

  ValueFlow(String owner, MethodNode method) {
    isStatic = Modifier.isStatic(method.access);
    try {
      Frame<SourceValue>[] frames = new Analyzer<>(new Makers()).analyze(owner, method);
      for (int at = 0; at < frames.length; at++) {
        if (frames[at] != null && frames[at].getStackSize() == 0) {
          withEmptyStack.add(method.instructions.get(at));
        }
      }
    } catch (AnalyzerException e) {
      throw new IllegalStateException(owner + "." + method.name + " is not valid code", e);
    }
  }

  /** For each operand, the instructions that may have made it. A call's receiver comes first. */
  List<Set<AbstractInsnNode>> operandsOf(AbstractInsnNode step) {
    return operands.getOrDefault(step, List.of()).stream().map(value -> value.insns).toList();
  }

  boolean hasEmptyStackAt(AbstractInsnNode step) {
    return withEmptyStack.contains(step);
  }

  boolean isThis(AbstractInsnNode maker) {
    return !isStatic && maker instanceof VarInsnNode argument && argument.var == 0;
  }

  boolean usesArgument(AbstractInsnNode step) {
    return ancestry(step, any -> true, Integer.MAX_VALUE).stream()
        .anyMatch(maker -> maker instanceof VarInsnNode && !isThis(maker));
  }

  /** The instruction and, through those that are followed, the makers of their first operands. */
  Set<AbstractInsnNode> ancestry(
      AbstractInsnNode last, Predicate<AbstractInsnNode> followed, int mostOperands) {
    List<AbstractInsnNode> queue = new ArrayList<>(List.of(last));
    Set<AbstractInsnNode> all = new HashSet<>();
    for (int next = 0; next < queue.size(); next++) {
      AbstractInsnNode step = queue.get(next);
      if (all.add(step) && followed.test(step)) {
        operandsOf(step).stream().limit(mostOperands).forEach(queue::addAll);
      }
    }
    return all;
  }

  private final class Makers extends SourceInterpreter {
    Makers() {
      super(Opcodes.ASM9);
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      return new SourceValue(type.getSize(), new VarInsnNode(Opcodes.ALOAD, local));
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode step, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode step, SourceValue value) {
      operands.put(step, List.of(value));
      return step.getOpcode() == Opcodes.CHECKCAST ? value : super.unaryOperation(step, value);
    }

    @Override
    public SourceValue binaryOperation(
        AbstractInsnNode step, SourceValue first, SourceValue second) {
      operands.put(step, List.of(first, second));
      return super.binaryOperation(step, first, second);
    }

    @Override
    public SourceValue naryOperation(AbstractInsnNode step, List<? extends SourceValue> values) {
      operands.put(step, values);
      return super.naryOperation(step, values);
    }
  }
}
