package dev.tidemark.determinism;

import java.lang.reflect.Modifier;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Recognises an atomic flag that decides only what is logged, as in {@code if
 * (WARNED.compareAndSet(false, true)) LOG.warn(...)}. No row can depend on which task finds it
 * unset.
 */
final class WarningFlags {
  private static final String FLAG = "java/util/concurrent/atomic/AtomicBoolean";
  private static final Pattern LOGGER = Pattern.compile(".*(Logger|/Log)|java/io/PrintStream");
  private static final Pattern OF_VALUES =
      Pattern.compile("java/lang/(String|Boolean|Character|Integer|Long|Float|Double)");
  private static final Pattern GETTER =
      Pattern.compile("(get(?!And)|is|to)[A-Z].*|length|name|size");

  private final FieldUses uses;
  private final MethodNode method;
  private final ValueFlow flow;

  private WarningFlags(FieldUses uses, MethodNode method) {
    this.uses = uses;
    this.method = method;
    flow = new ValueFlow(uses.ownerOf(method).name, method);
  }

  /** Only a private flag has all its uses in its own source file. */
  static boolean isOne(FieldUses uses) {
    return Modifier.isPrivate(uses.field().getModifiers())
        && !uses.methods().isEmpty()
        && uses.methods().stream().allMatch(each -> new WarningFlags(uses, each).onlyLogs());
  }

  private boolean onlyLogs() {
    return FieldUses.code(method)
        .filter(this::isTheFlag)
        .flatMap(this::takersOf)
        .allMatch(
            use ->
                isCallOfTheFlag(use)
                    && takersOf(use)
                        .allMatch(test -> test instanceof JumpInsnNode && rejoins(test)));
  }

  private boolean isTheFlag(AbstractInsnNode step) {
    return FieldUses.touches(step, uses.field());
  }

  private boolean isCallOfTheFlag(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        && call.owner.equals(FLAG)
        && flow.operandsOf(step).get(0).stream().allMatch(this::isTheFlag);
  }

  private Stream<AbstractInsnNode> takersOf(AbstractInsnNode maker) {
    return FieldUses.code(method)
        .filter(step -> flow.operandsOf(step).stream().anyMatch(makers -> makers.contains(maker)));
  }

  /** Whether the branches do nothing but log until they meet again, or both return. */
  private boolean rejoins(AbstractInsnNode test) {
    int start = method.instructions.indexOf(test);
    NavigableSet<AbstractInsnNode> branches =
        new TreeSet<>(
            Comparator.comparingInt(
                step ->
                    Math.floorMod(
                        method.instructions.indexOf(step) - start, method.instructions.size())));
    branches.addAll(ControlFlow.nextWithoutThrowing(test));
    Set<AbstractInsnNode> passed = new HashSet<>(List.of(test));
    boolean returned = false;
    while (!branches.isEmpty()) {
      AbstractInsnNode step = branches.first();
      branches.remove(step);
      if (branches.isEmpty() && !returned && flow.hasEmptyStackAt(step)) {
        return passed.stream().noneMatch(each -> isStore(each) && isReadAfter(step, each));
      } else if (!passed.add(step) || !isHarmless(step)) {
        return false;
      }
      returned |= step.getOpcode() == Opcodes.RETURN;
      branches.addAll(ControlFlow.nextWithoutThrowing(step));
    }
    return true;
  }

  private static boolean isStore(AbstractInsnNode step) {
    return step.getOpcode() >= Opcodes.ISTORE && step.getOpcode() <= Opcodes.ASTORE;
  }

  private boolean isReadAfter(AbstractInsnNode start, AbstractInsnNode store) {
    int local = ((VarInsnNode) store).var;
    Predicate<AbstractInsnNode> usesIt =
        step -> step instanceof VarInsnNode use && use.var == local;
    return ControlFlow.reached(method, List.of(start), usesIt.and(WarningFlags::isStore)).stream()
        .mapToObj(method.instructions::get)
        .anyMatch(usesIt);
  }

  private boolean isHarmless(AbstractInsnNode step) {
    int opcode = step.getOpcode();
    if (step instanceof MethodInsnNode call) {
      return isHarmless(call);
    } else if (step instanceof InvokeDynamicInsnNode) {
      return true; // It joins strings, or makes a function that only a logger could be given.
    }
    return switch (opcode) {
      case Opcodes.AASTORE -> isOfVarargs(step);
      case Opcodes.IINC -> false;
      case Opcodes.RETURN,
          Opcodes.GETSTATIC,
          Opcodes.GETFIELD,
          Opcodes.NEW,
          Opcodes.ANEWARRAY,
          Opcodes.ARRAYLENGTH,
          Opcodes.CHECKCAST,
          Opcodes.IFNULL,
          Opcodes.IFNONNULL ->
          true;
      default -> opcode <= Opcodes.ASTORE || (opcode >= Opcodes.POP && opcode <= Opcodes.GOTO);
    };
  }

  /** Only an array that is still being made stays on the stack. */
  private boolean isOfVarargs(AbstractInsnNode store) {
    return !flow.hasEmptyStackAt(store.getNext());
  }

  private boolean isHarmless(MethodInsnNode call) {
    if (call.owner.equals("java/lang/StringBuilder")) {
      return flow.ancestry(call, step -> step instanceof MethodInsnNode, 1).stream()
          .anyMatch(maker -> maker.getOpcode() == Opcodes.NEW && !isKept(maker));
    }
    return isGetter(call)
        || isCallOfTheFlag(call)
        || call.name.equals("printStackTrace")
        || LOGGER.matcher(call.owner).matches()
        || OF_VALUES.matcher(call.owner).matches();
  }

  /** A record's getters have the names of its fields. */
  private boolean isGetter(MethodInsnNode call) {
    return call.desc.startsWith("()")
        && takersOf(call).findAny().isPresent()
        && (GETTER.matcher(call.name).matches()
            || uses.classes().stream()
                .filter(type -> type.name.equals(call.owner))
                .flatMap(type -> type.fields.stream())
                .anyMatch(field -> field.name.equals(call.name)));
  }

  /** A builder that older compilers make to join strings is never stored. */
  private static boolean isKept(AbstractInsnNode made) {
    return Stream.iterate(made, AbstractInsnNode::getNext)
        .filter(
            step ->
                step.getOpcode() == Opcodes.ASTORE
                    || step.getNext() == null
                    || (step instanceof MethodInsnNode call && call.name.equals("toString")))
        .findFirst()
        .filter(MethodInsnNode.class::isInstance)
        .isEmpty();
  }
}
