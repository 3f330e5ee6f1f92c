package dev.tidemark.determinism.stack;

import dev.tidemark.determinism.rewrite.LibraryRecursions;
import dev.tidemark.determinism.runtime.Control;
import dev.tidemark.determinism.runtime.PipelineLoader;
import dev.tidemark.determinism.runtime.ResettingLoader;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Puts counters into libraries' methods. A JVM that can add them to loaded classes does so only
 * once some stack has been deep, so most runners never pay for them.
 */
public final class LibraryCounters {
  private static final boolean CAN_WAIT = Control.isPatched() && StackMark.IS_AVAILABLE;

  private static boolean areAdded = !CAN_WAIT;

  private LibraryCounters() {}

  /** A class that is about to be defined, with counters if they could not be added later. */
  public static byte[] unlessTheyCanWait(ClassLoader loader, String className, byte[] classFile) {
    return CAN_WAIT || !needsCounters(loader, className)
        ? classFile
        : LibraryRecursions.counted(classFile);
  }

  /** Adds them to the classes that are loaded, and to all later ones. */
  static synchronized void add() {
    if (areAdded) {
      return;
    }
    Instrumentation jvm = (Instrumentation) Control.instrumentation();
    jvm.addTransformer(new Transformer(), true);
    Class<?>[] loaded =
        Arrays.stream(jvm.getAllLoadedClasses())
            .filter(type -> needsCounters(type.getClassLoader(), type.getName()))
            .filter(type -> !type.getModule().isNamed())
            .filter(jvm::isModifiableClass)
            .toArray(Class<?>[]::new);
    retransform(jvm, loaded);
    areAdded = true;
  }

  /** The JVM links all the classes first, and changes none if one cannot be linked. */
  private static void retransform(Instrumentation jvm, Class<?>[] classes) {
    try {
      jvm.retransformClasses(classes);
    } catch (UnmodifiableClassException | LinkageError | InternalError cannotBeLinked) {
      // No code of such a class can run, so it needs no counter.
      if (classes.length > 1) {
        retransform(jvm, Arrays.copyOfRange(classes, 0, classes.length / 2));
        retransform(jvm, Arrays.copyOfRange(classes, classes.length / 2, classes.length));
      }
    }
  }

  private static boolean needsCounters(@Nullable ClassLoader loader, String className) {
    return loader instanceof ResettingLoader
        && LibraryRecursions.mayHaveCounters(className, loader instanceof PipelineLoader);
  }

  private static final class Transformer implements ClassFileTransformer {
    @Override
    public byte @Nullable [] transform(
        Module module,
        @Nullable ClassLoader loader,
        @Nullable String name,
        @Nullable Class<?> redefined,
        @Nullable ProtectionDomain domain,
        byte[] classFile) {
      // A proxy has a module of its own, which may not call the counters.
      if (module.isNamed() || name == null || !(loader instanceof ResettingLoader)) {
        return null;
      }
      Control.suspend();
      try {
        return needsCounters(loader, name.replace('/', '.'))
            ? LibraryRecursions.counted(classFile)
            : null;
      } finally {
        Control.resume();
      }
    }
  }
}
