package dev.tidemark.determinism;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;

/** Follows the classes that a job's own class files name. It loads none of them. */
public final class ClassReferences {
  private static final int CLASS_TAG = 7;

  private ClassReferences() {}

  /** Whether the entry point, or any of the job's own classes that it leads to, names the class. */
  public static boolean reach(String className, String entryPoint, ClassLoader loader) {
    OwnCode own = OwnCode.of(entryPoint);
    Set<String> seen = new HashSet<>();
    Deque<String> unread = new ArrayDeque<>(List.of(entryPoint));
    while (!unread.isEmpty() && !seen.contains(className)) {
      for (String name : namedBy(unread.poll(), loader)) {
        if (seen.add(name) && own.isOwn(name)) {
          unread.add(name);
        }
      }
    }
    return seen.contains(className);
  }

  private static Set<String> namedBy(String className, ClassLoader loader) {
    byte[] file = fileOf(className, loader);
    return file == null ? Set.of() : namedIn(file);
  }

  static byte @Nullable [] fileOf(String className, ClassLoader loader) {
    try (InputStream in = loader.getResourceAsStream(className.replace('.', '/') + ".class")) {
      return in == null ? null : in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the class " + className, e);
    }
  }

  static Set<String> namedIn(byte[] classFile) {
    Set<String> names = new HashSet<>();
    ClassReader file = new ClassReader(classFile);
    char[] buffer = new char[file.getMaxStringLength()];
    for (int i = 1; i < file.getItemCount(); i++) {
      int at = file.getItem(i);
      if (at > 0 && file.readByte(at - 1) == CLASS_TAG) {
        names.add(file.readUTF8(at, buffer).replace('/', '.'));
      }
    }
    return names;
  }
}
