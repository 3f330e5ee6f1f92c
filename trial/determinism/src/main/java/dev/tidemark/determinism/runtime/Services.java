package dev.tidemark.determinism.runtime;

import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** What the patched JDK needs from the class path. It is only asked on a trial's thread. */
public interface Services {
  /** The hash table, if any, whose look-up wants an enum's or a class's hash. */
  enum Table {
    NONE,
    /** One of the JDK's or an engine's, which hashes that very object. */
    LONG_LIVED,
    /** One that hashes it through the pipeline's code. */
    OUTER
  }

  /** Unless {@code outwards}, it looks no further than the first of the pipeline's calls. */
  Table askingTable(boolean outwards);

  /**
   * A static method that does what a rewritten call would, with the receiver, if any, as its first
   * argument. Null if calls of that method are not rewritten.
   */
  @Nullable MethodHandle standIn(Class<?> owner, String name, Class<?>[] parameters);

  /** A quick test that is false for nearly all methods without a stand-in. */
  boolean mayHaveStandIn(String methodName);

  /** The name of the constant that holds this object, in its own class or the enclosing one. */
  @Nullable String constantName(Object object);

  /** As JDK 19 and later print it. */
  String decimal(double value);

  String decimal(float value);

  /**
   * What {@link Double#parseDouble} returns or throws. The JDK turns to big integers from 16 digits
   * on, which generated prices have, and that is a third of the time to read a JSON record.
   */
  double parseDouble(String text);

  /** Whether the calling thread has more than so many frames. */
  boolean isDeeperThan(int frames);

  /** Whether those frames take so many bytes, in any JVM, that they are noticed without a count. */
  boolean mustReachTheMark();
}
