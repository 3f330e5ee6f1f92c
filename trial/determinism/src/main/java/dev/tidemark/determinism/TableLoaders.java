package dev.tidemark.determinism;

import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds the gates of a static table: methods that load it unless that is done, and wait for a task
 * that is at it. They test the table, or a flag that a loader sets, under the loaders' lock.
 */
final class TableLoaders {
  private static final Pattern READING =
      Pattern.compile(
          "(get|contains|is|floor|ceiling|lower|higher|first|last|head|tail|sub|to|index).*"
              + "|size|stream|iterator|forEach|keySet|values|entrySet");

  private final FieldUses uses;
  private final HeldLocks locks;

  /** The methods that change the table, and their callers. */
  private final Set<LockedMethod> loaders = new HashSet<>();

  TableLoaders(FieldUses uses) {
    this.uses = uses;
    locks = new HeldLocks(uses);
    boolean grew = true;
    while (grew) {
      grew =
          loaders.addAll(
              locks.methods().stream()
                  .filter(each -> loading(each).findAny().isPresent())
                  .toList());
    }
  }

  /** Whether each change is made under one lock, after a test under it. */
  boolean changeItOnlyBehindGates() {
    List<LockedMethod> changers =
        loaders.stream().filter(each -> changes(each).findAny().isPresent()).toList();
    List<Set<String>> ways =
        loaders.stream()
            .flatMap(
                each ->
                    changesAndLockedTests(each)
                        .flatMap(step -> locks.at(each, step, true).stream()))
            .toList();
    return !changers.isEmpty()
        && loaders.stream().noneMatch(LockedMethod::triesALock)
        && changers.stream().allMatch(each -> isBehindAGate(each, new HashSet<>()))
        && ways.stream().noneMatch(way -> way.contains(LockedMethod.UNKNOWN))
        && HeldLocks.haveOneInCommon(ways);
  }

  private Stream<AbstractInsnNode> changesAndLockedTests(LockedMethod method) {
    return Stream.concat(
        changes(method),
        jumps(method)
            .filter(jump -> tested(method, jump).anyMatch(read -> isLocked(method, jump, read))));
  }

  /**
   * @param place as {@code package/Class.method}
   * @param forEachRecord whether it is called so often that its arguments may come from records
   */
  boolean isGate(String place, boolean forEachRecord) {
    return loaders.stream()
        .filter(each -> place.equals(each.owner.name + "." + each.code.name))
        .anyMatch(each -> isGate(each) && (!forEachRecord || each.code.desc.startsWith("()")));
  }

  private boolean isGate(LockedMethod method) {
    return jumps(method).anyMatch(jump -> tested(method, jump).findAny().isPresent())
        && jumps(method)
            .allMatch(
                jump ->
                    !FieldUses.dependsOnSubtask(method.flow, jump)
                        && tested(method, jump)
                            .allMatch(read -> isLocked(method, jump, read) || isSetLast(read)));
  }

  private boolean isBehindAGate(LockedMethod method, Set<LockedMethod> followed) {
    boolean testsUnderLock =
        jumps(method)
            .filter(jump -> keepsASecondLoadOut(method, jump))
            .anyMatch(jump -> tested(method, jump).anyMatch(read -> isLocked(method, jump, read)));
    if (testsUnderLock || !followed.add(method)) {
      return true;
    }
    List<LockedMethod> callers =
        loaders.stream().filter(caller -> HeldLocks.names(caller, method)).toList();
    return !callers.isEmpty() && callers.stream().allMatch(each -> isBehindAGate(each, followed));
  }

  /** Whether every way to a load passes the test, and none does once the table is loaded. */
  private boolean keepsASecondLoadOut(LockedMethod method, AbstractInsnNode jump) {
    Optional<AbstractInsnNode> whenLoaded = branchWhenLoaded(method, (JumpInsnNode) jump);
    if (whenLoaded.isEmpty()) {
      return false;
    }
    List<AbstractInsnNode> starts = List.of(method.code.instructions.getFirst(), whenLoaded.get());
    return ControlFlow.reached(method.code, starts, jump::equals).stream()
        .noneMatch(at -> loads(method, method.code.instructions.get(at)));
  }

  /** Empty but for a test of a flag that stays set, or of whether the table is null or empty. */
  private Optional<AbstractInsnNode> branchWhenLoaded(LockedMethod method, JumpInsnNode jump) {
    List<Set<AbstractInsnNode>> operands = method.flow.operandsOf(jump);
    if (operands.size() != 1 || operands.get(0).size() != 1) {
      return Optional.empty();
    }
    AbstractInsnNode value = operands.get(0).iterator().next();
    String asked =
        value instanceof MethodInsnNode call && FieldUses.touches(call.getPrevious(), uses.field())
            ? call.name
            : "";
    boolean zeroIfLoaded = asked.equals("isEmpty");
    if (!zeroIfLoaded
        && !asked.equals("size")
        && !FieldUses.touches(value, uses.field())
        && !(value instanceof FieldInsnNode flag && isFlag(flag) && staysSet(flag))) {
      return Optional.empty();
    }
    return switch (jump.getOpcode()) {
      case Opcodes.IFEQ, Opcodes.IFNULL -> Optional.of(zeroIfLoaded ? jump.label : jump.getNext());
      case Opcodes.IFNE, Opcodes.IFNONNULL ->
          Optional.of(zeroIfLoaded ? jump.getNext() : jump.label);
      default -> Optional.empty();
    };
  }

  private boolean staysSet(FieldInsnNode flag) {
    return locks.methods().stream()
        .flatMap(each -> FieldUses.code(each.code))
        .filter(step -> sets(step, flag))
        .allMatch(step -> step.getPrevious().getOpcode() == Opcodes.ICONST_1);
  }

  /** One hold must cover the test and the load, or another task may come between them. */
  private boolean isLocked(LockedMethod method, AbstractInsnNode jump, AbstractInsnNode read) {
    return method.locksAtMostOnce()
        && Stream.concat(Stream.of(jump, read), loading(method))
            .allMatch(step -> locks.protect(method, step));
  }

  /** A volatile flag needs no lock to be read, if it is set only once the table is whole. */
  private boolean isSetLast(FieldInsnNode flag) {
    return flag.desc.equals("Z")
        && uses.classes().stream()
            .filter(type -> type.name.equals(flag.owner))
            .flatMap(type -> type.fields.stream())
            .anyMatch(field -> field.name.equals(flag.name) && Modifier.isVolatile(field.access))
        && loaders.stream()
            .allMatch(
                each ->
                    FieldUses.code(each.code)
                        .dropWhile(step -> !sets(step, flag))
                        .noneMatch(step -> loads(each, step)));
  }

  /** Those before the method loads anything. */
  private Stream<AbstractInsnNode> jumps(LockedMethod method) {
    return FieldUses.code(method.code)
        .takeWhile(step -> !loads(method, step))
        .filter(JumpInsnNode.class::isInstance);
  }

  /** The reads of the table, and of the loaders' flags, on which the jump depends. */
  private Stream<FieldInsnNode> tested(LockedMethod method, AbstractInsnNode jump) {
    return method.flow.ancestry(jump, any -> true, Integer.MAX_VALUE).stream()
        .filter(step -> step.getOpcode() == Opcodes.GETSTATIC)
        .map(FieldInsnNode.class::cast)
        .filter(read -> FieldUses.touches(read, uses.field()) || isFlag(read));
  }

  private boolean isFlag(FieldInsnNode read) {
    return read.desc.equals("Z")
        && loaders.stream()
            .flatMap(each -> FieldUses.code(each.code))
            .anyMatch(step -> sets(step, read));
  }

  private static boolean sets(AbstractInsnNode step, FieldInsnNode flag) {
    return step.getOpcode() == Opcodes.PUTSTATIC
        && ((FieldInsnNode) step).owner.equals(flag.owner)
        && ((FieldInsnNode) step).name.equals(flag.name);
  }

  private Stream<AbstractInsnNode> loading(LockedMethod method) {
    return FieldUses.code(method.code).filter(step -> loads(method, step));
  }

  private boolean loads(LockedMethod method, AbstractInsnNode step) {
    return mayChange(method, step)
        || loaders.stream().anyMatch(loader -> HeldLocks.names(step, loader));
  }

  private Stream<AbstractInsnNode> changes(LockedMethod method) {
    return FieldUses.code(method.code).filter(step -> mayChange(method, step));
  }

  /** Any use but for a lock, a test, or a call that is known to read. */
  private boolean mayChange(LockedMethod method, AbstractInsnNode step) {
    int opcode = step.getOpcode();
    if (opcode == Opcodes.MONITORENTER
        || opcode == Opcodes.MONITOREXIT
        || opcode == Opcodes.CHECKCAST
        || step instanceof JumpInsnNode) {
      return false;
    }
    boolean readsItsReceiver =
        opcode != Opcodes.INVOKESTATIC
            && step instanceof MethodInsnNode call
            && READING.matcher(call.name).matches();
    return uses.writes(step)
        || method.flow.operandsOf(step).stream()
            .skip(readsItsReceiver ? 1 : 0)
            .flatMap(Set::stream)
            .anyMatch(maker -> FieldUses.touches(maker, uses.field()));
  }
}
