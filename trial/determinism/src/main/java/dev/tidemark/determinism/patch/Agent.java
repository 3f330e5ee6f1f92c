package dev.tidemark.determinism.patch;

import dev.tidemark.determinism.runtime.Control;
import dev.tidemark.determinism.runtime.Hashes;
import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;

/**
 * Swaps in versions of {@code Object} and {@code System} whose hash and clocks are Java methods.
 * The JVM cannot boot with them, so they cannot be part of the patch. They were generated with the
 * patch and lie in the agent's jar, so that starting a JVM needs no bytecode library.
 */
public final class Agent {
  static final String OBJECT = "tidemark-agent/Object.bin";
  static final String SYSTEM = "tidemark-agent/System.bin";

  private Agent() {}

  public static void premain(String arguments, Instrumentation instrumentation)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    ClassDefinition[] definitions = {read(Object.class, OBJECT), read(System.class, SYSTEM)};
    Control.arm(instrumentation);
    instrumentation.redefineClasses(definitions);
    Hashes.endBoot();
  }

  private static ClassDefinition read(Class<?> type, String resource) throws IOException {
    try (InputStream in = ClassLoader.getSystemResourceAsStream(resource)) {
      return new ClassDefinition(type, in.readAllBytes());
    }
  }
}
