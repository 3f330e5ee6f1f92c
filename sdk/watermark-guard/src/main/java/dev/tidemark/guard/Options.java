package dev.tidemark.guard;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.flink.api.common.ExecutionConfig.GlobalJobParameters;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Opcodes;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Type;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.AbstractInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.FieldInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.LdcInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.MethodInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.MethodNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.TypeInsnNode;
import org.jspecify.annotations.Nullable;

/** A function often holds all of a job's options, and asks for one or two. */
final class Options {
  private static final Pattern TYPES =
      Pattern.compile(
          "L?(java/util/.*(Map|Properties|Hashtable)|org/apache/flink/.*(ParameterTool|Parameters|/Configuration|ReadableConfig));?");
  private static final Pattern GETTERS = Pattern.compile("get.*|has|containsKey");

  private Options() {}

  /**
   * The entries that a slice asks for. Empty if this is no set of options, or if the slice does
   * anything with such a set but ask for a literal name.
   */
  static Optional<List<@Nullable Object>> askedFor(Object held, Slice slice) {
    Map<?, ?> all = entries(held);
    if (all == null) {
      return Optional.empty();
    }
    Set<String> names = new TreeSet<>();
    for (MethodNode method : slice.methods()) {
      Operands operands = slice.operands(method);
      for (AbstractInsnNode step : method.instructions) {
        if (slice.counts(step)
            && looksInto(step, operands, slice)
            && !addNames(step, operands, names)) {
          return Optional.empty();
        }
      }
    }
    List<@Nullable Object> asked = new ArrayList<>();
    for (String name : names) {
      asked.add(all.containsKey(name));
      asked.add(
          all instanceof Properties && !all.containsKey(name)
              ? ((Properties) all).getProperty(name)
              : all.get(name));
    }
    return names.isEmpty() ? Optional.empty() : Optional.of(asked);
  }

  private static @Nullable Map<?, ?> entries(Object held) {
    if (held instanceof Configuration) {
      return ((Configuration) held).toMap();
    }
    if (held instanceof GlobalJobParameters) {
      return ((GlobalJobParameters) held).toMap();
    }
    boolean named =
        held instanceof Map
            && held.getClass().getClassLoader() == null
            && ((Map<?, ?>) held).keySet().stream().allMatch(String.class::isInstance);
    return named ? (Map<?, ?>) held : null;
  }

  private static boolean looksInto(AbstractInsnNode step, Operands operands, Slice slice) {
    boolean unread =
        step instanceof InvokeDynamicInsnNode
            || step.getOpcode() == Opcodes.AASTORE
            || step.getOpcode() == Opcodes.PUTSTATIC
            || (step instanceof MethodInsnNode && !slice.callsTheJob(step));
    for (int operand = 0; unread && operand < operands.of(step).size(); operand++) {
      if (operands.origins(step, operand).stream()
          .anyMatch(origin -> TYPES.matcher(typeOf(origin)).matches())) {
        return true;
      }
    }
    return false;
  }

  /** Of a value that a function may hold. A new or static one is part of the code. */
  private static String typeOf(AbstractInsnNode origin) {
    if (origin instanceof MethodInsnNode) {
      return Type.getReturnType(((MethodInsnNode) origin).desc).getDescriptor();
    }
    if (origin.getOpcode() == Opcodes.GETFIELD) {
      return ((FieldInsnNode) origin).desc;
    }
    return origin.getOpcode() == Opcodes.CHECKCAST ? ((TypeInsnNode) origin).desc : "";
  }

  /** False if the step is no getter, or a name is not literal. */
  private static boolean addNames(AbstractInsnNode step, Operands operands, Set<String> names) {
    if (!(step instanceof MethodInsnNode)
        || !TYPES.matcher(((MethodInsnNode) step).owner).matches()
        || !GETTERS.matcher(((MethodInsnNode) step).name).matches()
        || operands.of(step).size() < 2) {
      return false;
    }
    for (AbstractInsnNode name : operands.origins(step, 1)) {
      if (!(name instanceof LdcInsnNode)) {
        return false;
      }
      names.add(((LdcInsnNode) name).cst.toString());
    }
    return true;
  }
}
