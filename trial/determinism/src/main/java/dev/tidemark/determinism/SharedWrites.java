package dev.tidemark.determinism;

import dev.tidemark.determinism.ObjectGraph.Node;
import dev.tidemark.determinism.hooks.ByIdentity;
import dev.tidemark.determinism.hooks.FieldWrites;
import java.lang.reflect.Field;
import java.text.DateFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds an object that two tasks change, however deep it lies under a static field of the job's
 * own, and whenever it was put there. It reads those objects before and after some of the tasks'
 * turns. The more there is to read and the longer a process has run, the fewer turns it takes. Date
 * formats that it has found are cheap to read, so it reads them in every turn. A {@link Census}
 * covers what is too large for that.
 */
final class SharedWrites {
  /** About how many values are read each time that a process grows 2.7 times older. */
  private static final long EFFORT = 1_000;

  /** The same, once some task has been seen to change something. */
  private static final long EFFORT_IF_WRITTEN = 8_000;

  /** In one turn. Each reads the whole array. */
  private static final int MOST_ARRAY_LOOKS = 32;

  /** Further date formats are read only in the sampled turns. */
  private static final int MOST_FORMATS = 8;

  private static final int NOBODY = -1;

  private final OwnCode own;
  private final BiConsumer<String, String> found;
  private final Census census = new Census();
  private final List<Field> roots = new ArrayList<>();
  private final Map<ByIdentity, Integer> writers = new HashMap<>();

  /** The objects that the watched turn was seen to have changed, each with one such field. */
  private final Map<ByIdentity, Integer> changedMeanwhile = new HashMap<>();

  private @Nullable List<Node> before;
  private List<Node> formats = List.of();
  private int watchedTask;
  private int arrayLooks;
  private long turns;
  private long nextWatchedTurn;

  /**
   * @param found takes the name of a field, and what is wrong with it
   */
  SharedWrites(OwnCode own, BiConsumer<String, String> found) {
    this.own = own;
    this.found = found;
  }

  void watch(Field root) {
    if (!root.getType().isPrimitive() && root.getType() != String.class) {
      roots.add(root);
    }
  }

  void turnBegins(int task) {
    turnEnds();
    watchedTask = task;
    boolean sampled = ++turns >= nextWatchedTurn && !roots.isEmpty();
    if (sampled || census.isDue(turns)) {
      ObjectGraph graph = Sandbox.exempt(() -> ObjectGraph.sample(roots, own));
      Sandbox.runExempt(() -> census.consider(turns, graph, roots, own, this::isUnjudged));
      if (sampled) {
        watchAllOf(graph);
      }
    }
    List<Node> suspects = census.suspectsIn(turns);
    if (!suspects.isEmpty() || (!sampled && !formats.isEmpty())) {
      List<Node> sample = before;
      before =
          Sandbox.exempt(
              () ->
                  Stream.concat(
                          sample == null ? formats.stream().map(Node::readAgain) : sample.stream(),
                          suspects.stream().filter(this::isUnjudged).map(Node::readAgain))
                      .toList());
    }
  }

  private void watchAllOf(ObjectGraph graph) {
    before = graph.nodes();
    formats = Sandbox.exempt(() -> unjudgedFormats(graph));
    arrayLooks = 0;
    FieldWrites.onObject(target -> beforeWrite(graph.nodeOf(target)));
    nextWatchedTurn =
        turns + 1 + turns * graph.cost() / (writers.isEmpty() ? EFFORT : EFFORT_IF_WRITTEN);
  }

  private boolean isUnjudged(Node node) {
    return writers.getOrDefault(new ByIdentity(node.object()), watchedTask) != NOBODY;
  }

  private List<Node> unjudgedFormats(ObjectGraph graph) {
    return graph.nodes().stream()
        .filter(node -> node.object() instanceof DateFormat)
        .filter(this::isUnjudged)
        .limit(MOST_FORMATS)
        .toList();
  }

  void turnEnds() {
    List<Node> nodes = before;
    if (nodes != null) {
      before = null;
      FieldWrites.onObject(null);
      Sandbox.runExempt(() -> nodes.forEach(this::compare));
      changedMeanwhile.clear();
    }
  }

  /** The write that undoes a change finds that change in place. */
  private void beforeWrite(@Nullable Node node) {
    if (node != null
        && !changedMeanwhile.containsKey(new ByIdentity(node.object()))
        && (!node.object().getClass().isArray() || ++arrayLooks <= MOST_ARRAY_LOOKS)) {
      int field = Sandbox.exempt(node::differingSlot);
      if (field >= 0) {
        changedMeanwhile.put(new ByIdentity(node.object()), field);
      }
    }
  }

  /** A field that the turn has changed and put back, which only a lock keeps from other tasks. */
  private int undoneField(Node node) {
    Integer field = changedMeanwhile.get(new ByIdentity(node.object()));
    return field == null || node.differs(field) || isLocked(node) ? -1 : field;
  }

  /** Each object is judged once, and then has nobody for its writer. */
  private void compare(Node node) {
    Object object = node.object();
    boolean leavesNoTrace = JdkSafety.isNotThreadSafe(object) && !(object instanceof DateFormat);
    if (leavesNoTrace && writers.put(new ByIdentity(object), NOBODY) == null) {
      if (isHeldByOwnCode(node) && !isLocked(node)) {
        report(node.path(), "reaches a %s%s, which is not thread-safe", object);
      }
      return;
    }
    int changed = node.changedSlot();
    int slot = changed >= 0 ? changed : undoneField(node);
    if (slot >= 0) {
      int first = writers.computeIfAbsent(new ByIdentity(object), unwritten -> watchedTask);
      if (first != watchedTask && first != NOBODY) {
        writers.put(new ByIdentity(object), NOBODY);
        judge(node, slot < node.fields().size() ? node.fields().get(slot) : null);
      }
    }
  }

  private void judge(Node node, @Nullable Field written) {
    List<Field> path = node.path();
    boolean harmless;
    if (written != null && own.isOwn(written.getDeclaringClass())) {
      path.add(written);
      harmless = FieldUses.of(written).setsOnDemand();
    } else if (ObjectGraph.isMapper(node.object().getClass())) {
      harmless =
          !isHeldByOwnCode(node)
              || isLocked(node)
              || FieldUses.of(path.get(path.size() - 1)).configuresMapperOnlyAtStart();
    } else if (node.object() instanceof Map<?, ?> && isHeldByOwnCode(node)) {
      FieldUses uses = FieldUses.of(path.get(path.size() - 1));
      harmless = uses.fillsOnDemand() && (isLocked(node) || isConcurrent(node));
    } else if (isHeldByOwnCode(node) && isData(node.object())) {
      harmless = false;
    } else {
      harmless = isLocked(node) || (!isHeldByOwnCode(node) && isConcurrent(node));
    }
    if (!harmless) {
      report(path, "reaches a %s%s that two tasks change", node.object());
    }
  }

  /** A lock keeps such an object whole, but each task manager still has its own. */
  private static boolean isData(Object object) {
    return object instanceof Iterable<?> || object instanceof Number
        ? JdkObjects.isJdk(object.getClass())
        : JdkObjects.isOfConcurrencyPackage(object.getClass());
  }

  private static boolean isConcurrent(Node node) {
    Node parent = node.parent();
    boolean backsParent = node.via() != null && JdkObjects.isJdk(node.via().getDeclaringClass());
    return JdkObjects.isConcurrent(node.object())
        || (parent != null && backsParent && isConcurrent(parent));
  }

  private boolean isHeldByOwnCode(Node node) {
    return node.path().stream().map(Field::getDeclaringClass).allMatch(own::isOwn);
  }

  private boolean isLocked(Node node) {
    return ownFields(node.path()).anyMatch(field -> FieldUses.of(field).allLock(node.object()));
  }

  private Stream<Field> ownFields(List<Field> path) {
    return path.stream().takeWhile(field -> own.isOwn(field.getDeclaringClass()));
  }

  /**
   * It goes by the name that {@link SharedStatics} would give it, so one assumption covers both.
   */
  private void report(List<Field> path, String objection, Object object) {
    Field root = path.get(0);
    Object held = ObjectGraph.valueOf(root, null);
    List<Field> named =
        ownFields(path).limit(held != null && own.isOwn(held.getClass()) ? 2 : 1).toList();
    String rest =
        path.stream().skip(named.size()).map(Field::getName).collect(Collectors.joining("."));
    String type = object.getClass().getTypeName().replaceFirst(".*[.]", "");
    found.accept(
        SharedStatics.nameOf(root) + (named.size() > 1 ? "." + named.get(1).getName() : ""),
        objection.formatted(type, rest.isEmpty() ? "" : " (at " + rest + ")"));
  }
}
