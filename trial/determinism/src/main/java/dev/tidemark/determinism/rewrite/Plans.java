package dev.tidemark.determinism.rewrite;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.FieldInsnNode;

/**
 * Decides which of a pipeline's classes are reset between trials: all whose static state is not
 * provably constant, apart from logging. The answer depends on the class files alone.
 */
public final class Plans {

  /** Configuring these takes longer than a small trial, so they keep one commit's settings. */
  private static final List<String> LOGGING =
      List.of("org.slf4j.", "ch.qos.logback.", "org.apache.logging.", "org.apache.log4j.");

  /** Bounds the walks up a hierarchy, which a corrupt jar could make circular. */
  private static final int MAXIMUM_DEPTH = 200;

  private static final Pattern JDK_COLLECTION =
      Pattern.compile(
          "java/util/.*(Collection|List|Set|Map|Entry|Vector|Stack|Hashtable)|java/lang/annotation/Annotation");

  private static final Pattern FLINK_FUNCTION =
      Pattern.compile("org/apache/flink/.*(Function|Writer|Operator|OutputFormat|Committer)");

  private final Map<String, Boolean> collections = new HashMap<>();
  private final Function<String, byte @Nullable []> classFiles;
  private final Map<String, Optional<Shape>> shapes = new HashMap<>();
  private final Map<String, Boolean> constant = new HashMap<>();
  private final Predicate<String> isJobsOwn;
  private final Map<String, Boolean> own = new HashMap<>();

  /** For a loader that has none of the job's own classes. */
  public Plans(Function<String, byte @Nullable []> classFiles) {
    this(classFiles, className -> false);
  }

  /**
   * @param classFiles takes internal names to class files, or to null for a class that is not the
   *     pipeline's
   */
  public Plans(Function<String, byte @Nullable []> classFiles, Predicate<String> isJobsOwn) {
    this.classFiles = classFiles;
    this.isJobsOwn = isJobsOwn;
  }

  boolean isOwn(String internalName) {
    return own.computeIfAbsent(internalName, name -> isJobsOwn.test(name.replace('/', '.')));
  }

  /** Whether only an initialiser assigns a static field, or a singleton's field. */
  public boolean isFinal(String internalName, String field) {
    Shape shape = shape(internalName);
    return shape != null && !shape.shared().assignable().contains(field);
  }

  /**
   * The job's own class that declares the field, if its declaration does not show it to be inert.
   */
  @Nullable Shape watchedOwner(FieldInsnNode use) {
    if (!isOwn(use.owner)) {
      return null;
    }
    Shape declaring;
    if (use.getOpcode() == Opcodes.GETSTATIC || use.getOpcode() == Opcodes.PUTSTATIC) {
      declaring = resolve(use.owner, use.name, 0);
    } else {
      declaring = shape(use.owner);
      if (declaring != null
          && declaring.shared().isConstantsBody()
          && !declaring.watches(use.name)) {
        declaring = shape(declaring.superName());
      }
    }
    return declaring != null
            && declaring.watches(use.name)
            && isOwn(declaring.name())
            && (declaring.shared().isConstantsBody() || !isConstant(declaring.name()))
        ? declaring
        : null;
  }

  /**
   * The job's own class that declares an instance field, if its objects last while records come and
   * go: it is one of Flink's functions or writers, or has an executor.
   */
  @Nullable Shape holderOf(FieldInsnNode use) {
    boolean isOfInstance =
        use.getOpcode() == Opcodes.GETFIELD || use.getOpcode() == Opcodes.PUTFIELD;
    Shape shape = isOfInstance && isOwn(use.owner) ? shape(use.owner) : null;
    for (int depth = 0; shape != null && depth < MAXIMUM_DEPTH; depth++) {
      if (shape.instanceFields().containsKey(use.name)) {
        return isHolder(shape, 0) ? shape : null;
      }
      shape = isOwn(shape.superName()) ? shape(shape.superName()) : null;
    }
    return null;
  }

  private boolean isHolder(@Nullable Shape shape, int depth) {
    return shape != null
        && depth < MAXIMUM_DEPTH
        && (shape.instanceFields().containsValue(Shape.InstanceField.EXECUTOR)
            || Stream.concat(Stream.of(shape.superName()), shape.interfaces().stream())
                .anyMatch(
                    parent ->
                        FLINK_FUNCTION.matcher(parent).matches()
                            || (isOwn(parent) && isHolder(shape(parent), depth + 1))));
  }

  public static boolean isLogging(String className) {
    for (String prefix : LOGGING) {
      if (className.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a class is one that reads or holds a configuration. SLF4J itself only hands on. */
  public static boolean configuresLogging(String className) {
    return className.startsWith("org.slf4j.")
        ? className.startsWith("org.slf4j.simple.") || className.startsWith("org.slf4j.impl.")
        : isLogging(className);
  }

  /** The class and name of the method that initialises a class, or nothing if none is needed. */
  public Optional<Map.Entry<String, String>> guardOf(String internalName) {
    return Optional.ofNullable(nearestReset(internalName))
        .map(shape -> Map.entry(shape.holder().replace('/', '.'), shape.guard()));
  }

  /** Whether the class has had its initialiser moved, and its fields made writable. */
  public boolean isReset(String internalName) {
    Shape shape = shape(internalName);
    return shape != null && isReset(shape);
  }

  /** Whether it is one of the JDK's kinds of collection, an entry of a map, or an annotation. */
  boolean isCollection(String name) {
    Boolean known = collections.get(name);
    if (known == null) {
      collections.put(name, false);
      Shape shape = shape(name);
      known =
          shape == null
              ? JDK_COLLECTION.matcher(name).matches()
              : isCollection(shape.superName())
                  || shape.interfaces().stream().anyMatch(this::isCollection);
      collections.put(name, known);
    }
    return known;
  }

  Shape remember(String name, byte[] classFile) {
    Optional<Shape> known = shapes.getOrDefault(name, Optional.empty());
    Shape shape = known.orElseGet(() -> ShapeReader.read(classFile));
    shapes.put(name, Optional.of(shape));
    return shape;
  }

  boolean isReset(Shape shape) {
    return shape.movable() && !isConstant(shape.name());
  }

  /** Whether a trial that loads this class leaves state behind that cannot be reset. */
  boolean spoils(Shape shape) {
    // The JDK caches an annotation's values, so an enum among them cannot be made anew.
    return (!shape.movable() && !isConstant(shape.name()))
        || !shape.annotationValues().stream().allMatch(this::isConstantIfEnum);
  }

  /** The class, or else its nearest superclass, that is reset. */
  @Nullable Shape nearestReset(String name) {
    Shape shape = shape(name);
    for (int depth = 0; shape != null && depth < MAXIMUM_DEPTH; depth++) {
      if (isReset(shape)) {
        return shape;
      }
      shape = shape(shape.superName());
    }
    return null;
  }

  /** The class that declares {@code owner.field}, if that field is reset. */
  @Nullable Shape resetOwner(String owner, String field) {
    Shape declaring = resolve(owner, field, 0);
    return declaring != null && declaring.hasState(field) && isReset(declaring) ? declaring : null;
  }

  private @Nullable Shape resolve(String owner, String field, int depth) {
    Shape shape = depth < MAXIMUM_DEPTH ? shape(owner) : null;
    if (shape == null || shape.staticFields().contains(field)) {
      return shape;
    }
    for (String parent : shape.interfaces()) {
      Shape found = resolve(parent, field, depth + 1);
      if (found != null) {
        return found;
      }
    }
    return resolve(shape.superName(), field, depth + 1);
  }

  private boolean isConstantIfEnum(String name) {
    Shape shape = shape(name);
    return shape == null || !shape.superName().equals("java/lang/Enum") || isConstant(name);
  }

  private boolean isConstant(String name) {
    Boolean known = constant.get(name);
    if (known != null) {
      return known;
    }
    // Every class of a cycle reads this, so all of them are reset, whichever was asked about first.
    constant.put(name, false);
    Shape shape = shape(name);
    boolean answer =
        shape == null || (shape.pure() && shape.dependencies().stream().allMatch(this::isConstant));
    constant.put(name, answer);
    return answer;
  }

  @Nullable Shape shape(String name) {
    if (name.startsWith("java/")) {
      return null;
    }
    Optional<Shape> known = shapes.get(name);
    if (known == null) {
      byte[] classFile = isLogging(name.replace('/', '.')) ? null : classFiles.apply(name);
      known = Optional.ofNullable(classFile).map(ShapeReader::read);
      shapes.put(name, known);
    }
    return known.orElse(null);
  }
}
