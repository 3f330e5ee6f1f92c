package dev.tidemark.determinism;

import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * The locks that are held at each step of a field's source file. A private method runs under those
 * of its callers, since they are all in that file.
 */
final class HeldLocks {
  /** The JDK's methods that are done with a function when they return. */
  private static final Pattern CALLS_AT_ONCE =
      Pattern.compile("forEach.*|compute.*|merge|removeIf|replaceAll|ifPresent|orElseGet");

  /** Results that cannot be the guarded object, or a view of it. */
  private static final Pattern RETURNS_A_VALUE =
      Pattern.compile(
          ".*\\)(.|Ljava/(lang/(String|Boolean|Character|Byte|Short|Integer|Long|Float|Double)"
              + "|math/\\w+|time/\\w+|util/Date);)");

  private final boolean isPrivate;
  private final List<LockedMethod> methods = new ArrayList<>();
  private final List<LockedMethod> initialisers = new ArrayList<>();

  HeldLocks(FieldUses uses) {
    isPrivate = Modifier.isPrivate(uses.field().getModifiers());
    boolean isStatic = Modifier.isStatic(uses.field().getModifiers());
    for (ClassNode type : uses.classes()) {
      boolean shared = !isStatic || isSingleton(type, uses);
      for (var method : type.methods) {
        boolean initialises =
            method.name.equals("<clinit>") || (!isStatic && method.name.equals("<init>"));
        (initialises ? initialisers : methods).add(new LockedMethod(type, method, shared));
      }
    }
  }

  private static boolean isSingleton(ClassNode type, FieldUses uses) {
    return uses.classes().stream()
        .flatMap(each -> each.fields.stream())
        .anyMatch(
            field -> Modifier.isStatic(field.access) && field.desc.equals("L" + type.name + ";"));
  }

  /** All but those that initialise the field, and so have it to themselves. */
  List<LockedMethod> methods() {
    return methods;
  }

  /** For each way to the step, the locks that protect it. */
  List<Set<String>> at(LockedMethod method, AbstractInsnNode step, boolean changes) {
    List<Set<String>> ways = new ArrayList<>();
    collect(method, step, changes, new HashSet<>(), ways);
    return ways;
  }

  boolean protect(LockedMethod method, AbstractInsnNode step) {
    return at(method, step, false).stream().noneMatch(Set::isEmpty);
  }

  /** A lock that cannot be told from others is taken for the right one. */
  static boolean haveOneInCommon(List<Set<String>> ways) {
    List<Set<String>> known =
        ways.stream().filter(locks -> !locks.contains(LockedMethod.UNKNOWN)).toList();
    return known.isEmpty()
        || known.get(0).stream()
            .anyMatch(lock -> known.stream().allMatch(locks -> locks.contains(lock)));
  }

  private void collect(
      LockedMethod method,
      AbstractInsnNode step,
      boolean changes,
      Set<LockedMethod> followed,
      List<Set<String>> ways) {
    Set<String> here = new HashSet<>(method.heldAt(step, changes));
    if (!followed.isEmpty()) {
      // A helper borrows only a lock that is surely shared, and surely held.
      here.removeIf(lock -> lock.equals(LockedMethod.UNKNOWN) || method.triesALock());
    }
    if (!here.isEmpty() || !isHelper(method)) {
      ways.add(here);
    } else if (followed.add(method)) {
      for (LockedMethod caller : methods) {
        FieldUses.code(caller.code)
            .filter(each -> names(each, method))
            .forEach(each -> collect(caller, each, changes, followed, ways));
      }
    }
  }

  /** One that nothing names is called by reflection. Other files may use a field that they see. */
  private boolean isHelper(LockedMethod method) {
    List<LockedMethod> all = Stream.concat(methods.stream(), initialisers.stream()).toList();
    return Modifier.isPrivate(method.code.access)
        && !method.code.name.startsWith("<")
        && RETURNS_A_VALUE.matcher(method.code.desc).matches()
        && !method.mayReleaseItsCallersLock()
        && (isPrivate ? all : methods).stream().anyMatch(caller -> names(caller, method))
        && all.stream().noneMatch(caller -> handsOn(caller, method));
  }

  private static boolean handsOn(LockedMethod caller, LockedMethod function) {
    return FieldUses.code(caller.code)
        .filter(step -> step instanceof InvokeDynamicInsnNode && names(step, function))
        .anyMatch(
            made ->
                !(made.getNext() instanceof MethodInsnNode call
                    && call.owner.startsWith("java/")
                    && CALLS_AT_ONCE.matcher(call.name).matches()));
  }

  static boolean names(LockedMethod caller, LockedMethod method) {
    return FieldUses.code(caller.code).anyMatch(step -> names(step, method));
  }

  /** Whether the step calls the method, or makes a function of it. */
  static boolean names(AbstractInsnNode step, LockedMethod method) {
    return method.isCalledBy(step)
        || (step instanceof InvokeDynamicInsnNode made
            && Stream.of(made.bsmArgs)
                .anyMatch(
                    argument ->
                        argument instanceof Handle handle
                            && method.is(handle.getOwner(), handle.getName(), handle.getDesc())));
  }
}
