package dev.tidemark.determinism.stack;

import dev.tidemark.determinism.hooks.JdkFields;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** Measures the calling thread's stack in frames, which are the same in a cold and a warm JVM. */
public final class Frames {
  /** With these, a compiled frame holds at most {@link #MOST_INLINED} methods, and none twice. */
  public static final List<String> FLAGS =
      List.of(
          "-XX:MaxInlineLevel=15",
          "-XX:MaxRecursiveInlineLevel=0",
          "-XX:C1MaxRecursiveInlineLevel=0");

  private static final int MOST_INLINED = 17;

  /** A return address, a frame pointer and a slot for deoptimising, aligned to 16 bytes. */
  private static final int LEAST_COMPILED_FRAME_BYTES = 32;

  /** The JVM counts a throwable's frames ten times faster than a walker does, but only to 1,024. */
  private static final int MOST_FRAMES_OF_A_THROWABLE = 1_000;

  private static final ToIntFunction<Object> DEPTH = JdkFields.intReader(Throwable.class, "depth");

  private Frames() {}

  public static boolean areMoreThan(int frames) {
    return DEPTH.applyAsInt(new Throwable()) >= MOST_FRAMES_OF_A_THROWABLE
        && StackWalker.getInstance().walk(all -> all.skip(frames).findFirst().isPresent());
  }

  /** Whether the frames would reach the {@link StackMark} however tightly they were compiled. */
  public static boolean mustReachTheMark() {
    Map<String, Long> byMethod =
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
            .walk(
                all ->
                    all.map(
                            each ->
                                each.getClassName() + each.getMethodName() + each.getDescriptor())
                        .collect(
                            Collectors.groupingBy(Function.identity(), Collectors.counting())));
    long frames = byMethod.values().stream().mapToLong(Long::longValue).sum();
    long compiledFrames = Math.max(frames / MOST_INLINED, Collections.max(byMethod.values()));
    return compiledFrames * LEAST_COMPILED_FRAME_BYTES > StackMark.BYTES;
  }
}
