package dev.tidemark.guard;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Opcodes;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Type;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.AbstractInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.MethodNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.TypeInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.VarInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.analysis.Analyzer;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.analysis.AnalyzerException;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.analysis.SourceValue;

/** For each instruction of one method, the instructions that may have made each of its operands. */
final class Operands extends SourceInterpreter {
  /** A made-up cast stands for each parameter, and says its type. The receiver is the first. */
  final List<AbstractInsnNode> parameters = new ArrayList<>();

  private final Map<AbstractInsnNode, List<Set<AbstractInsnNode>>> makers = new HashMap<>();

  Operands(MethodNode method) {
    super(Opcodes.ASM9);
    try {
      new Analyzer<>(this).analyze("java/lang/Object", method);
    } catch (AnalyzerException e) {
      throw new IllegalArgumentException(method.name + " is no valid method", e);
    }
  }

  List<Set<AbstractInsnNode>> of(AbstractInsnNode step) {
    return makers.getOrDefault(step, List.of());
  }

  /** Where an operand came from, before it was copied through variables and the stack. */
  Set<AbstractInsnNode> origins(AbstractInsnNode step, int operand) {
    List<AbstractInsnNode> found = new ArrayList<>(of(step).get(operand));
    Set<AbstractInsnNode> origins = new HashSet<>(found);
    for (int next = 0; next < found.size(); next++) {
      if (copies(found.get(next))) {
        of(found.get(next)).get(0).stream().filter(origins::add).forEach(found::add);
      }
    }
    origins.removeIf(Operands::copies);
    return origins;
  }

  static boolean copies(AbstractInsnNode step) {
    return step instanceof VarInsnNode
        || (step.getOpcode() >= Opcodes.DUP && step.getOpcode() <= Opcodes.SWAP);
  }

  private void note(AbstractInsnNode step, List<? extends SourceValue> values) {
    List<Set<AbstractInsnNode>> known = makers.computeIfAbsent(step, any -> new ArrayList<>());
    for (int operand = 0; operand < values.size(); operand++) {
      if (known.size() == operand) {
        known.add(new HashSet<>());
      }
      known.get(operand).addAll(values.get(operand).insns);
    }
  }

  @Override
  public SourceValue newParameterValue(boolean ofInstance, int local, Type type) {
    AbstractInsnNode parameter = new TypeInsnNode(Opcodes.CHECKCAST, type.getInternalName());
    parameters.add(parameter);
    return new SourceValue(type.getSize(), parameter);
  }

  @Override
  public SourceValue copyOperation(AbstractInsnNode step, SourceValue value) {
    note(step, List.of(value));
    return super.copyOperation(step, value);
  }

  @Override
  public SourceValue unaryOperation(AbstractInsnNode step, SourceValue value) {
    note(step, List.of(value));
    return super.unaryOperation(step, value);
  }

  @Override
  public SourceValue binaryOperation(AbstractInsnNode step, SourceValue first, SourceValue second) {
    note(step, List.of(first, second));
    return super.binaryOperation(step, first, second);
  }

  @Override
  public SourceValue ternaryOperation(
      AbstractInsnNode step, SourceValue first, SourceValue second, SourceValue third) {
    note(step, List.of(first, second, third));
    return super.ternaryOperation(step, first, second, third);
  }

  @Override
  public SourceValue naryOperation(AbstractInsnNode step, List<? extends SourceValue> values) {
    note(step, values);
    return super.naryOperation(step, values);
  }
}
