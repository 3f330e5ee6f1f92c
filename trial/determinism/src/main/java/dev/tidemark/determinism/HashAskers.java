package dev.tidemark.determinism;

import dev.tidemark.determinism.runtime.AskedHashes;
import dev.tidemark.determinism.runtime.CollectionHashes;
import dev.tidemark.determinism.runtime.PipelineLoader;
import dev.tidemark.determinism.runtime.Services.Table;
import java.lang.StackWalker.StackFrame;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells a hash that becomes part of another from one that looks something up, as when a key's
 * {@code hashCode} reads a map of enums. A look-up must see the hash that its table was filled by.
 */
final class HashAskers {
  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private static final Set<String> HOOKS = Set.of("vary", "agreed");

  private HashAskers() {}

  static Table askingTable(boolean outwards) {
    return WALKER.walk(stack -> firstTable(stack, outwards));
  }

  private static Table firstTable(Stream<StackFrame> stack, boolean outwards) {
    Iterator<StackFrame> frames =
        stack.dropWhile(frame -> !HOOKS.contains(frame.getMethodName())).iterator();
    if (frames.next().getDeclaringClass() == CollectionHashes.class) {
      // That collection stands where one of the JDK's would, so it is not the one who asks.
      frames.next();
    }
    boolean askedByPipeline = false;
    while (frames.hasNext()) {
      StackFrame frame = frames.next();
      Class<?> type = frame.getDeclaringClass();
      askedByPipeline |=
          type == AskedHashes.class || type.getClassLoader() instanceof PipelineLoader;
      if (outwards ? frame.getMethodName().equals("ofSentKey") : askedByPipeline) {
        break;
      }
      if (isTable(type) && !frame.getMethodName().equals("hashCode")) {
        return askedByPipeline ? Table.OUTER : Table.LONG_LIVED;
      }
    }
    return Table.NONE;
  }

  private static boolean isTable(Class<?> type) {
    return Map.class.isAssignableFrom(type)
        || Set.class.isAssignableFrom(type)
        || (type.getName().startsWith("scala.collection.") && !type.getName().contains("Iter"));
  }
}
