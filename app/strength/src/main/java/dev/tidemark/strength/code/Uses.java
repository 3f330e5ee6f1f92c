package dev.tidemark.strength.code;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.objectweb.asm.ClassReader;

/**
 * Which of some classes use which.
 *
 * @param files by internal name
 */
record Uses(Map<String, byte[]> files) {
  private static final int CONSTANT_CLASS = 7;

  /** The entry point is never among them, even if one of them is nested in it. */
  Set<String> andWhatOnlyTheyUse(Set<String> classes, String entryPoint) {
    Set<String> theirs = reachedFrom(classes, Set.of(entryPoint));
    Set<String> others = new HashSet<>(files.keySet());
    others.removeAll(theirs);
    theirs.removeAll(reachedFrom(others, classes));
    return theirs;
  }

  private Set<String> reachedFrom(Set<String> starts, Set<String> barred) {
    Set<String> reached = new HashSet<>(starts);
    Queue<String> open = new ArrayDeque<>(starts);
    while (!open.isEmpty()) {
      for (String used : namedBy(requireNonNull(files.get(open.remove())))) {
        if (files.containsKey(used) && !barred.contains(used) && reached.add(used)) {
          open.add(used);
        }
      }
    }
    return reached;
  }

  private static List<String> namedBy(byte[] file) {
    ClassReader reader = new ClassReader(file);
    char[] buffer = new char[reader.getMaxStringLength()];
    return IntStream.range(1, reader.getItemCount())
        .map(reader::getItem)
        .filter(at -> at > 0 && reader.readByte(at - 1) == CONSTANT_CLASS)
        .mapToObj(at -> reader.readUTF8(at, buffer))
        .toList();
  }
}
