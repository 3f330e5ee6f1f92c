package dev.tidemark.determinism;

import dev.tidemark.determinism.hooks.ByIdentity;
import dev.tidemark.determinism.runtime.PipelineLoader;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The objects that can be reached from some static fields, nearest first, as they are just now. */
final class ObjectGraph {
  private static final int OBJECTS_IN_SAMPLE = 2_000;
  private static final int ELEMENTS_IN_SAMPLE = 64;

  /** Of one class under one static field. A reading takes several times the object's own memory. */
  private static final int MOST_ALIKE = 50_000;

  /** Reaching an object takes as long as reading so many of its values. */
  private static final int OBJECT_COST = 4;

  /** The fields that compilers, coverage tools and Protobuf add, and cached hashes. */
  private static final Pattern BOOKKEEPING = Pattern.compile("[$]|^memoized|^hash(Code)?$");

  /** Flink's values, buffers and serializers. Its other objects belong to one task. */
  private static final Pattern FLINK_DATA =
      Pattern.compile("org\\.apache\\.flink\\.(api|core\\.memory|types|table\\.data)\\.");

  /** Jackson's mapper is safe for threads only while these stay as they are. */
  private static final Set<String> MAPPER_SETTINGS =
      Set.of("_serializationConfig", "_deserializationConfig");

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Stream.concat(
                  instanceFields(type)
                      .filter(field -> !JdkObjects.isJdk(field.getDeclaringClass()))
                      .filter(field -> !isMapper(type) || MAPPER_SETTINGS.contains(field.getName()))
                      .filter(Field::trySetAccessible),
                  JdkObjects.collectionFields(type).stream())
              .toList();
        }
      };

  private static final ClassValue<Boolean> IS_UNGUARDED_LIBRARY =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return (type.getClassLoader() instanceof PipelineLoader
                  || FLINK_DATA.matcher(type.getName()).lookingAt())
              && !LibraryLocks.shownBy(type);
        }
      };

  /**
   * One object.
   *
   * @param via the parent's field that holds it, or a static one; null for an element
   * @param slots the values of its {@code fields}, then whatever else it holds
   */
  record Node(
      Object object,
      @Nullable Node parent,
      @Nullable Field via,
      List<Field> fields,
      int mostElements,
      List<@Nullable Object> slots) {

    Node readAgain() {
      return new Node(
          object, parent, via, fields, mostElements, slotsOf(object, fields, mostElements));
    }

    /** The fields that lead here, from the static one on. */
    List<Field> path() {
      List<Field> path = new ArrayList<>();
      for (Node node = this; node != null; node = node.parent) {
        if (node.via != null && !JdkObjects.isJdk(node.via.getDeclaringClass())) {
          path.add(0, node.via);
        }
      }
      return path;
    }

    /**
     * A slot that has changed since this was read, or -1. One that was blank is left out: that is
     * how a value is computed on demand.
     */
    int changedSlot() {
      List<@Nullable Object> now = slotsOf(object, fields, mostElements);
      for (int slot = 0; slot < Math.min(slots.size(), now.size()); slot++) {
        if (!isBlank(slots.get(slot)) && !isSame(slots.get(slot), now.get(slot))) {
          return slot;
        }
      }
      return -1;
    }

    /** The first of its fields or elements that is not as it was read, or -1. */
    int differingSlot() {
      int count = object.getClass().isArray() ? slots.size() : fields.size();
      return IntStream.range(0, count).filter(this::differs).findFirst().orElse(-1);
    }

    boolean differs(int slot) {
      return !isSame(
          slots.get(slot),
          slot < fields.size()
              ? valueOf(fields.get(slot), object)
              : slotsOf(object, fields, mostElements).get(slot));
    }
  }

  private final OwnCode own;
  private final int mostObjects;
  private final int mostElements;
  private final List<Node> nodes = new ArrayList<>();
  private final Map<ByIdentity, Node> seen = new HashMap<>();

  /** For each node, how many objects of each class have been read under its static field. */
  private final List<Map<Class<?>, Integer>> tallies = new ArrayList<>();

  private long cost;

  /** The nearest objects, and the first elements of each collection. */
  static ObjectGraph sample(List<Field> roots, OwnCode own) {
    return new ObjectGraph(roots, own, OBJECTS_IN_SAMPLE, ELEMENTS_IN_SAMPLE);
  }

  /** All objects, but for the last rows of a very large table. */
  static ObjectGraph census(List<Field> roots, OwnCode own) {
    return new ObjectGraph(roots, own, Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  private ObjectGraph(List<Field> roots, OwnCode own, int mostObjects, int mostElements) {
    this.mostObjects = mostObjects;
    this.mostElements = mostElements;
    this.own = own;
    roots.forEach(root -> reach(valueOf(root, null), null, root, new HashMap<>()));
    cost += roots.size();
    for (int next = 0; next < nodes.size(); next++) {
      Node node = nodes.get(next);
      for (int slot = 0; slot < node.slots.size() && !isMapper(node.object.getClass()); slot++) {
        reach(
            node.slots.get(slot),
            node,
            slot < node.fields.size() ? node.fields.get(slot) : null,
            tallies.get(next));
      }
    }
  }

  List<Node> nodes() {
    return nodes;
  }

  @Nullable Node nodeOf(Object object) {
    return seen.get(new ByIdentity(object));
  }

  boolean mayLackSome() {
    return nodes.size() == mostObjects || nodes.stream().anyMatch(this::mayBeCut);
  }

  boolean hasAllOf(Object object) {
    Node node = nodeOf(object);
    return node != null && !mayBeCut(node);
  }

  private boolean mayBeCut(Node node) {
    return node.slots.size() - node.fields.size() >= mostElements;
  }

  /** About how many values were read. */
  long cost() {
    return cost;
  }

  private void reach(
      @Nullable Object value,
      @Nullable Node parent,
      @Nullable Field via,
      Map<Class<?>, Integer> tally) {
    if (value != null
        && nodes.size() < mostObjects
        && tally.getOrDefault(value.getClass(), 0) < MOST_ALIKE
        && isWatched(value)
        && !seen.containsKey(new ByIdentity(value))) {
      List<Field> fields = FIELDS.get(value.getClass());
      Node node =
          new Node(value, parent, via, fields, mostElements, slotsOf(value, fields, mostElements));
      nodes.add(node);
      tallies.add(tally);
      tally.merge(value.getClass(), 1, Integer::sum);
      seen.put(new ByIdentity(value), node);
      cost +=
          OBJECT_COST
              + node.slots.size()
              + (value.getClass().isArray() ? Array.getLength(value) / 16 : 0);
    }
  }

  private boolean isWatched(Object value) {
    Class<?> type = value.getClass();
    if (type.isArray() || JdkObjects.isJdk(type)) {
      return !isPlain(value) && !type.getPackageName().equals("java.time");
    }
    return own.isOwn(type) || isMapper(type) || IS_UNGUARDED_LIBRARY.get(type);
  }

  private static List<@Nullable Object> slotsOf(
      Object object, List<Field> fields, int mostElements) {
    List<@Nullable Object> slots = new ArrayList<>();
    fields.forEach(field -> slots.add(valueOf(field, object)));
    if (object instanceof Object[] array) {
      slots.addAll(Arrays.asList(array).subList(0, Math.min(array.length, mostElements)));
    } else if (JdkObjects.isJdk(object.getClass())) {
      slots.add(JdkObjects.summary(object));
      slots.addAll(JdkObjects.elements(object, mostElements));
    }
    return slots;
  }

  static boolean isMapper(@Nullable Class<?> type) {
    return type != null
        && (type.getName().endsWith("jackson.databind.ObjectMapper")
            || isMapper(type.getSuperclass()));
  }

  private static boolean isPlain(Object value) {
    return value instanceof String
        || value instanceof Boolean
        || value instanceof Character
        || (value instanceof Number
            && JdkObjects.isJdk(value.getClass())
            && !JdkObjects.isOfConcurrencyPackage(value.getClass()));
  }

  private static boolean isBlank(@Nullable Object value) {
    return value == null
        || (isPlain(value)
            && (value.equals(false)
                || (value instanceof Number number && number.doubleValue() == 0)));
  }

  @SuppressWarnings("ReferenceEquality") // The job's equals must not run here.
  private static boolean isSame(@Nullable Object before, @Nullable Object now) {
    return before == now || (before != null && isPlain(before) && before.equals(now));
  }

  static Stream<Field> instanceFields(Class<?> type) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .flatMap(each -> fieldsOf(each, false).stream());
  }

  static List<Field> fieldsOf(Class<?> type, boolean statics) {
    try {
      return Arrays.stream(type.getDeclaredFields())
          .filter(field -> Modifier.isStatic(field.getModifiers()) == statics)
          .filter(field -> !BOOKKEEPING.matcher(field.getName()).find())
          .toList();
    } catch (NoClassDefFoundError optionalDependency) {
      return List.of();
    }
  }

  static @Nullable Object valueOf(Field field, @Nullable Object owner) {
    try {
      field.setAccessible(true);
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(field + " is accessible, and yet cannot be read", e);
    }
  }
}
