package dev.tidemark.determinism;

import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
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

  /** From where it is taken to its last release, by the instructions' positions. */
  private record Hold(String lock, int from, int to) {}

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
      holds.add(new Hold(isStatic ? owner.name : UNKNOWN, 0, Integer.MAX_VALUE));
    }
    int end =
        FieldUses.code(code)
            .filter(LockedMethod::releases)
            .mapToInt(code.instructions::indexOf)
            .max()
            .orElse(Integer.MAX_VALUE);
    FieldUses.code(code)
        .filter(LockedMethod::takes)
        .forEach(
            step ->
                nameOf(step)
                    .ifPresent(
                        lock -> holds.add(new Hold(lock, code.instructions.indexOf(step), end))));
  }

  boolean locks() {
    return !holds.isEmpty();
  }

  Set<String> heldAt(AbstractInsnNode step) {
    int at = code.instructions.indexOf(step);
    return holds.stream()
        .filter(hold -> hold.from <= at && at <= hold.to)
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

  /** Empty if each task has a lock of its own. */
  private Optional<String> nameOf(AbstractInsnNode taking) {
    Set<AbstractInsnNode> makers =
        flow.ancestry(
            taking,
            step -> step.equals(taking) || (step instanceof MethodInsnNode call && isOfALock(call)),
            1);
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
