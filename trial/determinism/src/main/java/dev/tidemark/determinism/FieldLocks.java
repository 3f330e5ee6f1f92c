package dev.tidemark.determinism;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Decides whether one lock, which all tasks share, is held wherever a source file uses an object
 * that it has from a field. It follows the object through the methods that return it.
 */
final class FieldLocks {
  /** What these return is no longer under the field. */
  private static final Pattern DETACHING =
      Pattern.compile("(clone|copy|duplicate|new|poll|pop|remove|take|to).*");

  private static final Pattern CHANGING =
      Pattern.compile(
          "(add|append|clear|compute|digest|format|merge|offer|parse|poll|pop|push|put|remove|replace|set|update)([A-Z].*)?");

  private final FieldUses uses;
  private final Set<String> guardedTypes = new HashSet<>();
  private final boolean liesDeeper;
  private final HeldLocks locks;
  private final List<LockedMethod> methods;
  private final List<LockedMethod> getters = new ArrayList<>();

  FieldLocks(FieldUses uses, @Nullable Object guarded) {
    this.uses = uses;
    liesDeeper = !uses.field().getType().isInstance(guarded);
    if (guarded != null) {
      addTypes(guarded.getClass());
    }
    locks = new HeldLocks(uses);
    methods = locks.methods();
    boolean grew = true;
    while (grew) {
      grew =
          getters.addAll(
              methods.stream().filter(each -> !getters.contains(each) && returnsIt(each)).toList());
    }
  }

  private void addTypes(@Nullable Class<?> type) {
    if (type != null && type != Object.class) {
      guardedTypes.add(Type.getDescriptor(type));
      addTypes(type.getSuperclass());
      Stream.of(type.getInterfaces()).forEach(this::addTypes);
    }
  }

  boolean hold() {
    List<Set<String>> held = new ArrayList<>();
    for (LockedMethod method : methods) {
      if (uses.methods().contains(method.code)
          && !method.locks()
          && !locks.protect(method, method.code.instructions.getFirst())) {
        return false;
      }
      // The method that makes the object may set it up under another lock.
      boolean makesIt = FieldUses.code(method.code).anyMatch(uses::writes);
      FieldUses.code(method.code)
          .filter(step -> step instanceof MethodInsnNode call && takesIt(method, call))
          .flatMap(
              step -> locks.at(method, step, changesIt(method, (MethodInsnNode) step)).stream())
          .filter(way -> way.isEmpty() || !makesIt)
          .forEach(held::add);
    }
    return getters.stream().allMatch(this::isCalledHere) && HeldLocks.haveOneInCommon(held);
  }

  private boolean isCalledHere(LockedMethod getter) {
    return methods.stream().flatMap(each -> FieldUses.code(each.code)).anyMatch(getter::isCalledBy);
  }

  private boolean returnsIt(LockedMethod method) {
    return guardedTypes.contains(Type.getReturnType(method.code.desc).getDescriptor())
        && FieldUses.code(method.code)
            .filter(step -> step.getOpcode() == Opcodes.ARETURN)
            .flatMap(step -> method.flow.operandsOf(step).stream())
            .anyMatch(makers -> mayBeIt(method, makers));
  }

  private boolean takesIt(LockedMethod method, MethodInsnNode call) {
    List<Type> types = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
    if (call.getOpcode() != Opcodes.INVOKESTATIC) {
      types.add(0, Type.getObjectType(call.owner));
    }
    List<Set<AbstractInsnNode>> operands = method.flow.operandsOf(call);
    return IntStream.range(0, operands.size())
        .anyMatch(
            i ->
                guardedTypes.contains(types.get(i).getDescriptor())
                    && mayBeIt(method, operands.get(i)));
  }

  private boolean changesIt(LockedMethod method, MethodInsnNode call) {
    return call.getOpcode() != Opcodes.INVOKESTATIC
        && call.owner.startsWith("java/")
        && CHANGING.matcher(call.name).matches()
        && guardedTypes.contains("L" + call.owner + ";")
        && mayBeIt(method, method.flow.operandsOf(call).get(0));
  }

  private boolean mayBeIt(LockedMethod method, Set<AbstractInsnNode> makers) {
    return makers.stream()
        .flatMap(maker -> method.flow.ancestry(maker, this::leadsDeeper, 1).stream())
        .anyMatch(
            step ->
                FieldUses.touches(step, uses.field())
                    || getters.stream().anyMatch(getter -> getter.isCalledBy(step)));
  }

  private boolean leadsDeeper(AbstractInsnNode step) {
    return liesDeeper
        && !(step instanceof MethodInsnNode call
            && (call.getOpcode() == Opcodes.INVOKESTATIC
                || DETACHING.matcher(call.name).matches()));
  }
}
