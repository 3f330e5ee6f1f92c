package dev.tidemark.determinism;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * How the classes of a source file use one of its fields, once it is initialised. It recognises the
 * idioms that are right on any cluster.
 *
 * @param methods those of the classes that touch the field
 */
record FieldUses(Field field, List<ClassNode> classes, List<MethodNode> methods) {
  private static final Set<String> FILL = Set.of("computeIfAbsent", "putIfAbsent");
  private static final Set<String> LOOK_UP = Set.of("get", "containsKey");
  private static final Set<String> OVERWRITE = Set.of("put", "putAll", "merge", "compute");
  private static final Set<String> SUBTASK = Set.of("getIndexOfThisSubtask", "getSubtaskId");
  private static final Set<String> AT_START =
      Set.of("<init>", "initializeState", "open", "readObject");
  private static final Set<String> CONFIGURE =
      Set.of(
          "configure",
          "disable",
          "enable",
          "setConfig",
          "setDateFormat",
          "setLocale",
          "setPropertyNamingStrategy",
          "setTimeZone");

  static FieldUses of(Field field) {
    Class<?> type = field.getDeclaringClass();
    String initialiser = Modifier.isStatic(field.getModifiers()) ? "<clinit>" : "<init>";
    List<MethodNode> methods = new ArrayList<>();
    ClassNode owner = read(type, Type.getInternalName(type).replaceFirst("[$].+", ""), methods);
    List<ClassNode> classes = new ArrayList<>(List.of(owner));
    Stream.concat(
            Stream.of(Type.getInternalName(type)),
            owner.innerClasses.stream().map(inner -> inner.name))
        .filter(name -> name.startsWith(owner.name + "$"))
        .distinct()
        .forEach(name -> classes.add(read(type, name, methods)));
    methods.removeIf(
        method ->
            method.name.equals(initialiser)
                || code(method).noneMatch(step -> touches(step, field)));
    return new FieldUses(field, classes, methods);
  }

  /** A class that was generated, or left out of a minimised jar, has no file and shows no use. */
  static ClassNode read(Class<?> beside, String name, List<MethodNode> methods) {
    ClassNode node = new ClassNode();
    try (InputStream file = beside.getResourceAsStream("/" + name + ".class")) {
      if (file != null) {
        new ClassReader(file).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
        methods.addAll(node.methods);
      }
      return node;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * As in {@code synchronized (FORMAT) {...}}.
   *
   * @param guarded the object in or under the field that needs the lock, if it is not the field
   *     alone
   */
  boolean allLock(@Nullable Object guarded) {
    return !methods.isEmpty() && new FieldLocks(this, guarded).hold();
  }

  static boolean locks(MethodNode method) {
    return code(method)
        .anyMatch(
            step ->
                step.getOpcode() == Opcodes.MONITORENTER
                    || (step instanceof MethodInsnNode call
                        && call.owner.startsWith("java/util/concurrent/locks/")));
  }

  /** As a cache of one entry does, which another task may overwrite between the two. */
  boolean readsBackItsArgument() {
    return methods.stream().anyMatch(this::readsBackItsArgument) && !allLock(null);
  }

  private boolean readsBackItsArgument(MethodNode method) {
    ValueFlow flow = new ValueFlow(ownerOf(method).name, method);
    return code(method).anyMatch(step -> writes(step) && flow.usesArgument(step))
        && methods.stream()
                .flatMap(FieldUses::code)
                .filter(step -> touches(step, field) && !writes(step))
                .count()
            > 1;
  }

  ClassNode ownerOf(MethodNode method) {
    return classes.stream().filter(type -> type.methods.contains(method)).findFirst().orElseThrow();
  }

  /** Whether {@code package/Class.method} assigns the field, or calls a method that does. */
  boolean maySetIn(String place) {
    List<MethodNode> known = new ArrayList<>();
    int dot = place.lastIndexOf('.');
    ClassNode type = read(field.getDeclaringClass(), place.substring(0, dot), known);
    classes.forEach(each -> known.addAll(each.methods));
    Set<String> setters = new HashSet<>();
    Predicate<MethodNode> sets =
        method -> code(method).anyMatch(this::writes) || calls(method, "", setters);
    boolean grew = true;
    while (grew) {
      grew =
          setters.addAll(
              known.stream()
                  .filter(sets)
                  .map(method -> method.name)
                  .filter(name -> !name.startsWith("<"))
                  .toList());
    }
    return type.methods.stream()
        .filter(method -> method.name.equals(place.substring(dot + 1)))
        .anyMatch(sets);
  }

  /** Each task may set a shared mapper up in the same way, before it has any record. */
  boolean configuresMapperOnlyAtStart() {
    return methods.stream()
        .filter(method -> calls(method, "Mapper", CONFIGURE))
        .allMatch(method -> AT_START.contains(method.name));
  }

  /** As in {@code if (client == null) client = connect();}, or a lazy value of Scala's. */
  boolean setsOnDemand() {
    return all(
        methods.stream().filter(method -> code(method).anyMatch(this::writes)).toList(),
        method -> method.name.contains("$lzy") || testsBeforeItWrites(method));
  }

  private boolean testsBeforeItWrites(MethodNode method) {
    boolean isNumber = field.getType().isPrimitive() && field.getType() != boolean.class;
    return !isNumber
        && !writesInSomeSubtasks(method)
        && code(method)
            .takeWhile(step -> !writes(step))
            .dropWhile(step -> !touches(step, field))
            .anyMatch(JumpInsnNode.class::isInstance);
  }

  private boolean writesInSomeSubtasks(MethodNode method) {
    ValueFlow flow = new ValueFlow(ownerOf(method).name, method);
    List<AbstractInsnNode> before = code(method).takeWhile(step -> !writes(step)).toList();
    return before.stream()
        .filter(
            step ->
                step instanceof JumpInsnNode jump
                    && (!before.contains(jump.label)
                        || jump.getNext().getOpcode() == Opcodes.RETURN))
        .anyMatch(jump -> dependsOnSubtask(flow, jump));
  }

  static boolean dependsOnSubtask(ValueFlow flow, AbstractInsnNode jump) {
    return flow.ancestry(jump, any -> true, Integer.MAX_VALUE).stream()
        .anyMatch(step -> step instanceof MethodInsnNode call && SUBTASK.contains(call.name));
  }

  /**
   * Whether every method that reads or writes an entry fills in what it lacks, or serves only
   * callers that do.
   */
  boolean fillsOnDemand() {
    return all(
        methods,
        method ->
            fillOnDemand(List.of(method)) || all(callersOf(method), this::fillsThroughHelpers));
  }

  private static boolean fillOnDemand(List<MethodNode> together) {
    Predicate<Set<String>> call =
        names -> together.stream().anyMatch(method -> calls(method, "Map", names));
    return call.test(OVERWRITE) ? call.test(LOOK_UP) : call.test(FILL) || !call.test(LOOK_UP);
  }

  private List<MethodNode> callersOf(MethodNode method) {
    return classes.stream()
        .flatMap(type -> type.methods.stream())
        .filter(caller -> code(caller).anyMatch(step -> isCallOf(step, method)))
        .toList();
  }

  /** A caller that stores what it has made of an entry keeps a running total, and no cache. */
  private boolean fillsThroughHelpers(MethodNode caller) {
    ValueFlow flow = new ValueFlow(ownerOf(caller).name, caller);
    List<AbstractInsnNode> uses =
        code(caller)
            .filter(step -> methods.stream().anyMatch(helper -> isCallOf(step, helper)))
            .toList();
    boolean feedsBack =
        uses.stream()
            .anyMatch(
                use ->
                    flow.ancestry(use, any -> true, Integer.MAX_VALUE).stream()
                            .filter(uses::contains)
                            .count()
                        > 1);
    return !feedsBack
        && code(caller).anyMatch(JumpInsnNode.class::isInstance)
        && fillOnDemand(
            methods.stream()
                .filter(
                    each ->
                        each.equals(caller) || uses.stream().anyMatch(use -> isCallOf(use, each)))
                .toList());
  }

  private boolean isCallOf(AbstractInsnNode step, MethodNode method) {
    return step instanceof MethodInsnNode call
        && call.name.equals(method.name)
        && call.desc.equals(method.desc)
        && call.owner.equals(ownerOf(method).name);
  }

  private static boolean all(List<MethodNode> methods, Predicate<MethodNode> test) {
    return !methods.isEmpty() && methods.stream().allMatch(test);
  }

  boolean writes(AbstractInsnNode step) {
    return (step.getOpcode() == Opcodes.PUTSTATIC || step.getOpcode() == Opcodes.PUTFIELD)
        && touches(step, field);
  }

  static boolean touches(AbstractInsnNode step, Field field) {
    return step instanceof FieldInsnNode use
        && use.name.equals(field.getName())
        && use.owner.equals(Type.getInternalName(field.getDeclaringClass()));
  }

  private static boolean calls(MethodNode method, String type, Set<String> names) {
    return code(method)
        .anyMatch(
            step ->
                step instanceof MethodInsnNode call
                    && call.owner.endsWith(type)
                    && names.contains(call.name));
  }

  static Stream<AbstractInsnNode> code(MethodNode method) {
    return Stream.of(method.instructions.toArray());
  }
}
