package dev.tidemark.determinism;

import java.lang.reflect.Modifier;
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
import org.objectweb.asm.tree.ClassNode;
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
  private final List<LockedMethod> methods = new ArrayList<>();
  private final List<LockedMethod> getters = new ArrayList<>();

  FieldLocks(FieldUses uses, @Nullable Object guarded) {
    this.uses = uses;
    boolean isStatic = Modifier.isStatic(uses.field().getModifiers());
    liesDeeper = !uses.field().getType().isInstance(guarded);
    if (guarded != null) {
      addTypes(guarded.getClass());
    }
    for (ClassNode type : uses.classes()) {
      boolean shared = !isStatic || isSingleton(type);
      type.methods.stream()
          .filter(
              method ->
                  !method.name.equals("<clinit>") && (isStatic || !method.name.equals("<init>")))
          .forEach(method -> methods.add(new LockedMethod(type, method, shared)));
    }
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

  private boolean isSingleton(ClassNode type) {
    return uses.classes().stream()
        .flatMap(each -> each.fields.stream())
        .anyMatch(
            field -> Modifier.isStatic(field.access) && field.desc.equals("L" + type.name + ";"));
  }

  boolean hold() {
    List<Set<String>> held = new ArrayList<>();
    for (LockedMethod method : methods) {
      if (uses.methods().contains(method.code) && !method.locks()) {
        return false;
      }
      // The method that makes the object may set it up under another lock.
      boolean makesIt = FieldUses.code(method.code).anyMatch(uses::writes);
      FieldUses.code(method.code)
          .filter(step -> step instanceof MethodInsnNode call && takesIt(method, call))
          .map(step -> method.heldAt(step, changesIt(method, (MethodInsnNode) step)))
          .filter(locks -> locks.isEmpty() || !(makesIt || locks.contains(LockedMethod.UNKNOWN)))
          .forEach(held::add);
    }
    return getters.stream().allMatch(this::isCalledHere)
        && (held.isEmpty()
            || held.get(0).stream()
                .anyMatch(lock -> held.stream().allMatch(locks -> locks.contains(lock))));
  }

  private boolean isCalledHere(LockedMethod getter) {
    return methods.stream()
        .flatMap(each -> FieldUses.code(each.code))
        .anyMatch(step -> calls(step, getter));
  }

  private static boolean calls(AbstractInsnNode step, LockedMethod method) {
    return step instanceof MethodInsnNode call
        && call.owner.equals(method.owner.name)
        && call.name.equals(method.code.name)
        && call.desc.equals(method.code.desc);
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
                    || getters.stream().anyMatch(getter -> calls(step, getter)));
  }

  private boolean leadsDeeper(AbstractInsnNode step) {
    return liesDeeper
        && !(step instanceof MethodInsnNode call
            && (call.getOpcode() == Opcodes.INVOKESTATIC
                || DETACHING.matcher(call.name).matches()));
  }
}
