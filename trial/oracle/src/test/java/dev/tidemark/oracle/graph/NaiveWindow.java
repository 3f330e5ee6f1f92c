package dev.tidemark.oracle.graph;

import dev.tidemark.taps.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.Set;

/** Flink's window operator as a list of windows, each of which keeps all its items. */
final class NaiveWindow extends NaiveStage {
  /** A mistake in the rule itself. */
  enum Mistake {
    NONE,
    ADDS_UPDATES,
    TAKES_TOO_LATE_ITEMS,
    SKIPS_UPDATES,
    FIRES_EARLY
  }

  private static final class Window {
    long key;
    long start;
    long end;
    boolean timerSet;
    final List<Item> items = new ArrayList<>();
    final Set<Object> firings = new HashSet<>();
  }

  Mistake mistake = Mistake.NONE;

  /** Whether the mistake has changed what it did. */
  boolean erred;

  /** Whether an update has missed a window that holds the total which it replaces. */
  boolean countsTwice;

  /** Also those that are purged, but none that another has merged. */
  private final Set<Window> everFilled = new HashSet<>();

  private final boolean byG;
  private final boolean session;
  private final long size;
  private final long slide;
  private final long lateness;
  private final String total;
  private final List<Window> windows = new ArrayList<>();

  NaiveWindow(String name, List<String> from, Random random) {
    super(name, from);
    byG = random.nextBoolean();
    int shape = random.nextInt(3);
    session = shape == 0;
    size = 10_000L * (1 + random.nextInt(4));
    slide = shape == 1 ? size / 2 + 15_000L * random.nextInt(2) : size;
    lateness = 20_000L * random.nextInt(3);
    total = List.of("sum(x)", "max(x)", "min(x) + count()").get(random.nextInt(3));
  }

  @Override
  String yaml() {
    String shape =
        session
            ? "session: %dms"
            : slide == size ? "tumbling: %dms" : "sliding: %dms, slide: " + slide + "ms";
    return "key: %s, window: {%s, lateness: %dms}, fields: {%s, x: %s}"
        .formatted(
            byG ? "g" : "k",
            shape.formatted(size),
            lateness,
            byG ? "k: max(k)" : "g: max(g)",
            total);
  }

  @Override
  List<String> sideStreams() {
    return List.of(".late");
  }

  @Override
  long keyOf(Item item) {
    return byG ? item.g() : item.k();
  }

  @Override
  void onItem(Item item, boolean partner, Port port) {
    boolean taken = false;
    long last = session ? item.time() : Math.floorDiv(item.time(), slide) * slide;
    for (long start = last; start > item.time() - size; start -= session ? size : slide) {
      Window window = windowFor(keyOf(item), start);
      boolean due = window.end - 1 <= watermark;
      boolean purged = window.end - 1 + lateness <= watermark;
      if (errs(Mistake.TAKES_TOO_LATE_ITEMS, purged)
          || (!purged && !errs(Mistake.SKIPS_UPDATES, due))) {
        taken = true;
        window.items.add(item);
        everFilled.add(window);
        window.timerSet = !due;
        if (due || errs(Mistake.FIRES_EARLY, true)) {
          fire(window, port);
        }
      }
      windows.removeIf(each -> each.items.isEmpty());
    }
    countsTwice |=
        taken
            && !item.replaces().isEmpty()
            && everFilled.stream()
                .filter(window -> !window.items.contains(item) && !isTooLateFor(window, item))
                .anyMatch(window -> window.items.stream().anyMatch(old -> replaces(item, old)));
    if (!taken && item.time() + lateness <= watermark) {
      port.emitAside(".late", item, keyOf(item));
    }
  }

  /** Of a window that has not taken it. */
  private boolean isTooLateFor(Window window, Item item) {
    return !session
        && window.key == keyOf(item)
        && window.start <= item.time()
        && item.time() < window.end;
  }

  private boolean errs(Mistake which, boolean when) {
    erred |= mistake == which && when;
    return mistake == which && when;
  }

  private Window windowFor(long key, long start) {
    Window wanted = new Window();
    wanted.key = key;
    wanted.start = start;
    wanted.end = start + size;
    for (Window other : List.copyOf(windows)) {
      boolean touches = other.start <= start + size && other.end >= start;
      if (other.key == key && (session ? touches : other.start == start)) {
        if (!session) {
          return other;
        }
        windows.remove(other);
        everFilled.remove(other);
        wanted.start = Math.min(wanted.start, other.start);
        wanted.end = Math.max(wanted.end, other.end);
        wanted.items.addAll(other.items);
        wanted.firings.addAll(other.firings);
      }
    }
    windows.add(wanted);
    return wanted;
  }

  @Override
  void onWatermark(Port port) {
    windows.sort(Comparator.comparingLong(window -> window.end));
    for (Window window : windows) {
      if (window.timerSet && window.end - 1 <= watermark) {
        window.timerSet = false;
        fire(window, port);
      }
    }
    windows.removeIf(window -> window.end - 1 + lateness <= watermark);
  }

  private void fire(Window window, Port port) {
    List<Item> counted =
        window.items.stream()
            .filter(item -> window.items.stream().noneMatch(other -> replaces(other, item)))
            .toList();
    if (errs(Mistake.ADDS_UPDATES, x(counted) != x(window.items))) {
      counted = window.items;
    }
    long lineage = window.items.stream().mapToLong(Item::lineage).sum();
    long k = counted.stream().mapToLong(Item::k).max().orElseThrow();
    long g = counted.stream().mapToLong(Item::g).max().orElseThrow();
    long stamp = window.end - 1;
    port.step(Step.FIRED, lineage, stamp, window.key);
    Object firing = new Object();
    window.firings.add(firing);
    Set<Object> earlier = new HashSet<>(window.firings);
    earlier.remove(firing);
    port.emit(new Item(lineage, stamp, k, g, x(counted), firing, earlier), window.key);
  }

  private static boolean replaces(Item newer, Item older) {
    return older.window() != null && newer.replaces().contains(older.window());
  }

  private long x(List<Item> items) {
    LongSummaryStatistics x = items.stream().mapToLong(Item::x).summaryStatistics();
    return total.equals("sum(x)")
        ? x.getSum()
        : total.equals("max(x)") ? x.getMax() : x.getMin() + x.getCount();
  }
}
