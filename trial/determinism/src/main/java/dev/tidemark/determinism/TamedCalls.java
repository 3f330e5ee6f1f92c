package dev.tidemark.determinism;

import dev.tidemark.determinism.pools.HandOffs;
import dev.tidemark.determinism.runtime.PipelineLoader;
import java.lang.StackWalker.StackFrame;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The job's own methods that use what a trial tames, and so does not put to the test: a parallel
 * stream or a pool, which runs on one thread, or a weak or soft reference, which is never cleared.
 * Each is named as {@code Class.method}. Use it on the trial's thread.
 */
public final class TamedCalls {
  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** Guava's and Caffeine's. They also make plain references, for their own housekeeping. */
  private static final Pattern CACHE = Pattern.compile("\\.cache\\.|MapMakerInternalMap");

  /** What stands between a reference and the code that asked for it. */
  private static final Pattern CARRIER =
      Pattern.compile("^java\\.(lang\\.ref\\.|util\\.(WeakHashMap|Collections|Map$|AbstractMap))");

  final HandOffs handOffs = new HandOffs();

  private final OwnCode own;
  private final NavigableSet<String> parallel = new TreeSet<>();
  private final NavigableSet<String> weak = new TreeSet<>();

  /** A library may make a reference of its own kind for each record. */
  private final Set<String> kindsOfLibraries = new HashSet<>();

  TamedCalls(OwnCode own) {
    this.own = own;
  }

  void streamRuns() {
    noteCaller(parallel, StackReferee::isJdk);
  }

  void referenceIsMade(Class<?> reference) {
    if (kindsOfLibraries.contains(reference.getName())) {
      return;
    }
    boolean ofCache = CACHE.matcher(reference.getName()).find();
    if (!ofCache && !StackReferee.isJdk(reference) && !own.isOwn(reference)) {
      kindsOfLibraries.add(reference.getName());
      return;
    }
    noteCaller(
        weak,
        type ->
            ofCache
                ? StackReferee.isJdk(type) || CACHE.matcher(type.getName()).find()
                : CARRIER.matcher(type.getName()).find());
  }

  private void noteCaller(NavigableSet<String> methods, Predicate<Class<?>> skipped) {
    WALKER
        .walk(
            frames ->
                frames
                    .dropWhile(TamedCalls::isOurs)
                    .filter(frame -> !skipped.test(frame.getDeclaringClass()))
                    .findFirst())
        .filter(frame -> own.isOwn(frame.getDeclaringClass()))
        .ifPresent(frame -> methods.add(nameOf(frame)));
  }

  private static boolean isOurs(StackFrame frame) {
    return frame.getClassName().startsWith("dev.tidemark.determinism.")
        && !(frame.getDeclaringClass().getClassLoader() instanceof PipelineLoader);
  }

  static String nameOf(StackFrame frame) {
    return frame.getClassName().replaceFirst(".*[.]", "") + "." + frame.getMethodName();
  }

  public NavigableSet<String> parallelStreams() {
    return new TreeSet<>(parallel);
  }

  /** With each, a clause that says what is not tested. */
  public NavigableMap<String, String> pools() {
    return handOffs.untested();
  }

  public NavigableSet<String> weakReferences() {
    return new TreeSet<>(weak);
  }
}
