package dev.tidemark.determinism;

import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** A method, and the locks that it takes which other tasks may wait for too. */
final class LockedMethod {
  /** The name of a lock that cannot be told from any other. */
  static final String UNKNOWN = "";

  private static final Set<String> TAKE = Set.of("lock", "lockInterruptibly", "tryLock");

  private static final Set<String> TO_READ =
      Set.of("readLock", "readLockInterruptibly", "tryReadLock", "asReadLock", "unlockRead");

  /**
   * @param steps the positions of the instructions that it covers
   * @param admitsReaders whether other tasks may hold it too
   */
  private record Hold(String lock, BitSet steps, boolean admitsReaders) {}

  final ClassNode owner;
  final MethodNode code;
  final ValueFlow flow;
  private final boolean thisIsShared;
  private final List<Hold> holds = new ArrayList<>();

  /**
   * @param thisIsShared false for a function, of which each task has a copy
   */
  LockedMethod(ClassNode owner, MethodNode code, boolean thisIsShared) {
    this.owner = owner;
    this.code = code;
    this.thisIsShared = thisIsShared;
    flow = new ValueFlow(owner.name, code);
    boolean isStatic = Modifier.isStatic(code.access);
    if (Modifier.isSynchronized(code.access) && (isStatic || thisIsShared)) {
      holds.add(new Hold(isStatic ? owner.name : UNKNOWN, from(0), false));
    }
    for (AbstractInsnNode taking : FieldUses.code(code).filter(LockedMethod::takes).toList()) {
      nameOf(taking)
          .ifPresent(lock -> holds.add(new Hold(lock, coveredBy(taking), isToRead(taking))));
    }
  }

  private BitSet from(int position) {
    BitSet steps = new BitSet();
    steps.set(position, code.instructions.size());
    return steps;
  }

  /** All that follows, but for what the last release leads to before the lock is taken again. */
  private BitSet coveredBy(AbstractInsnNode taking) {
    List<AbstractInsnNode> ofThisLock =
        FieldUses.code(code)
            .filter(step -> (takes(step) || releases(step)) && isOfSameLock(step, taking))
            .toList();
    List<AbstractInsnNode> takings = ofThisLock.stream().filter(LockedMethod::takes).toList();
    List<AbstractInsnNode> releases = ofThisLock.stream().filter(LockedMethod::releases).toList();
    BitSet steps = from(code.instructions.indexOf(taking));
    steps.andNot(ControlFlow.reached(code, outermost(releases, takings), takings::contains));
    return steps;
  }

  /** An inner release finds the lock taken twice. Since a try may fail, another must follow too. */
  private List<AbstractInsnNode> outermost(
      List<AbstractInsnNode> releases, List<AbstractInsnNode> takings) {
    int[] depths =
        ControlFlow.leastCounts(
            code, step -> takings.contains(step) ? 1 : releases.contains(step) ? -1 : 0);
    return releases.stream()
        .filter(
            release ->
                depths[code.instructions.indexOf(release)] < 2
                    || ControlFlow.reached(code, List.of(release.getNext()), takings::contains)
                        .stream()
                        .mapToObj(code.instructions::get)
                        .noneMatch(releases::contains))
        .toList();
  }

  private boolean isOfSameLock(AbstractInsnNode one, AbstractInsnNode other) {
    return one instanceof MethodInsnNode && other instanceof MethodInsnNode
        ? fieldsOf(one).equals(fieldsOf(other)) && isToRead(one) == isToRead(other)
        : flow.operandsOf(one).equals(flow.operandsOf(other));
  }

  private Set<String> fieldsOf(AbstractInsnNode use) {
    return makersOf(use).stream()
        .filter(FieldInsnNode.class::isInstance)
        .map(field -> ((FieldInsnNode) field).name)
        .collect(Collectors.toSet());
  }

  private boolean isToRead(AbstractInsnNode use) {
    return makersOf(use).stream()
            .anyMatch(maker -> maker instanceof MethodInsnNode call && TO_READ.contains(call.name))
        && FieldUses.code(code)
            .noneMatch(
                step ->
                    step instanceof MethodInsnNode call
                        && call.name.equals("tryConvertToWriteLock"));
  }

  boolean is(String type, String name, String descriptor) {
    return type.equals(owner.name) && name.equals(code.name) && descriptor.equals(code.desc);
  }

  boolean isCalledBy(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call && is(call.owner, call.name, call.desc);
  }

  boolean mayReleaseItsCallersLock() {
    return FieldUses.code(code).takeWhile(step -> !takes(step)).anyMatch(LockedMethod::releases);
  }

  boolean locks() {
    return !holds.isEmpty();
  }

  /** A task that only tries for a lock may go on without it. */
  boolean triesALock() {
    return FieldUses.code(code)
        .anyMatch(
            step ->
                step instanceof MethodInsnNode call
                    && isOfALock(call)
                    && call.name.startsWith("try"));
  }

  boolean locksAtMostOnce() {
    return holds.size() <= 1;
  }

  /** The locks that protect the step. A read lock protects no change. */
  Set<String> heldAt(AbstractInsnNode step, boolean changes) {
    int at = code.instructions.indexOf(step);
    return holds.stream()
        .filter(hold -> hold.steps.get(at) && !(changes && hold.admitsReaders))
        .map(Hold::lock)
        .collect(Collectors.toSet());
  }

  private static boolean takes(AbstractInsnNode step) {
    return step.getOpcode() == Opcodes.MONITORENTER
        || (step instanceof MethodInsnNode call
            && isOfALock(call)
            && (TAKE.contains(call.name) || call.desc.endsWith(")J")));
  }

  private static boolean releases(AbstractInsnNode step) {
    return step.getOpcode() == Opcodes.MONITOREXIT
        || (step instanceof MethodInsnNode call
            && isOfALock(call)
            && call.name.startsWith("unlock"));
  }

  private static boolean isOfALock(MethodInsnNode call) {
    return call.owner.startsWith("java/util/concurrent/locks/");
  }

  private Set<AbstractInsnNode> makersOf(AbstractInsnNode use) {
    return makersIn(flow, use).flatMap(this::orItsWhole).collect(Collectors.toSet());
  }

  private static Stream<AbstractInsnNode> makersIn(ValueFlow values, AbstractInsnNode use) {
    return values
        .ancestry(
            use,
            step -> step.equals(use) || (step instanceof MethodInsnNode call && isOfALock(call)),
            1)
        .stream();
  }

  /** A constant that holds one half of a read-write lock stands for the call that gave it. */
  private Stream<AbstractInsnNode> orItsWhole(AbstractInsnNode maker) {
    if (maker instanceof FieldInsnNode half && half.owner.equals(owner.name)) {
      for (MethodNode method : owner.methods) {
        for (AbstractInsnNode step : method.instructions) {
          if (step.getOpcode() == Opcodes.PUTSTATIC
              && ((FieldInsnNode) step).name.equals(half.name)
              && step.getPrevious() instanceof MethodInsnNode call
              && isOfALock(call)
              && !call.name.equals("<init>")) {
            return makersIn(new ValueFlow(owner.name, method), call)
                .filter(each -> each.getOpcode() != Opcodes.NEW && !(each instanceof VarInsnNode));
          }
        }
      }
    }
    return Stream.of(maker);
  }

  /** Empty if each task has a lock of its own. */
  private Optional<String> nameOf(AbstractInsnNode taking) {
    Set<AbstractInsnNode> makers = makersOf(taking);
    if (makers.stream().anyMatch(this::isTheTasksOwn)) {
      return Optional.empty();
    }
    return makers.stream().map(LockedMethod::constantMadeBy).max(String::compareTo);
  }

  private static String constantMadeBy(AbstractInsnNode maker) {
    if (maker instanceof FieldInsnNode field && maker.getOpcode() == Opcodes.GETSTATIC) {
      return field.name;
    }
    return maker instanceof LdcInsnNode constant && constant.cst instanceof Type type
        ? type.getInternalName()
        : UNKNOWN;
  }

  private boolean isTheTasksOwn(AbstractInsnNode maker) {
    boolean ofFunction = !thisIsShared && !Modifier.isStatic(code.access);
    if (maker instanceof FieldInsnNode field && maker.getOpcode() == Opcodes.GETFIELD) {
      return ofFunction && field.owner.equals(owner.name) && isMadeAnew(field);
    }
    return maker.getOpcode() == Opcodes.NEW || (ofFunction && maker instanceof VarInsnNode);
  }

  private boolean isMadeAnew(FieldInsnNode field) {
    return owner.methods.stream()
        .flatMap(FieldUses::code)
        .filter(
            step ->
                step.getOpcode() == Opcodes.PUTFIELD
                    && ((FieldInsnNode) step).name.equals(field.name))
        .map(step -> step.getPrevious().getOpcode())
        .anyMatch(Set.of(Opcodes.INVOKESPECIAL, Opcodes.NEWARRAY, Opcodes.ANEWARRAY)::contains);
  }
}
