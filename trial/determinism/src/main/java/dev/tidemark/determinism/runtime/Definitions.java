package dev.tidemark.determinism.runtime;

import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Classes that a pipeline defines as it runs, in a loader of its own or through a lookup, are
 * rewritten like those in its jars. That includes the classes behind its method references.
 */
public final class Definitions {
  private static final String HOOKS = "dev.tidemark.determinism.hooks.";

  private Definitions() {}

  /** The loader of the pipeline whose code made {@code loader}, or is in it. */
  private static @Nullable PipelineLoader owner(@Nullable ClassLoader loader) {
    ClassLoader maker = loader;
    while (maker != null && !(maker instanceof PipelineLoader)) {
      maker = maker.getClass().getClassLoader();
    }
    return (PipelineLoader) maker;
  }

  private static boolean isMadeByPipeline(ClassLoader loader) {
    return !(loader instanceof PipelineLoader) && owner(loader) != null;
  }

  /** Begins {@code loadClass}. A loader that the pipeline wrote is part of the trial. */
  public static void enterLoader(ClassLoader loader) {
    if (isMadeByPipeline(loader)) {
      Control.stay();
    } else {
      Control.suspend();
    }
  }

  /** Rewritten code needs the hooks, whatever parent its loader has. */
  public static boolean needsHook(ClassLoader loader, @Nullable String name) {
    return isMadeByPipeline(loader) && name != null && name.startsWith(HOOKS);
  }

  public static Class<?> hook(ClassLoader loader, String name) throws ClassNotFoundException {
    return Class.forName(name, false, (ClassLoader) owner(loader));
  }

  /** Off the heap, a class file would not pass {@link #inLoader}. */
  public static boolean staysDirect(boolean isDirect, ClassLoader loader) {
    return isDirect && owner(loader) == null;
  }

  public static ByteBuffer inLoader(ClassLoader loader, byte[] bytes, int offset, int length) {
    ByteBuffer given = ByteBuffer.wrap(bytes, offset, length);
    PipelineLoader owner = owner(loader);
    if (owner == null || owner.isDefining(bytes)) {
      return given;
    }
    byte[] classFile = Arrays.copyOfRange(bytes, offset, offset + length);
    return ByteBuffer.wrap(owner.rewriteGenerated(classFile, owner == loader));
  }

  public static byte[] inLookup(byte[] classFile, MethodHandles.Lookup lookup) {
    PipelineLoader owner = owner(lookup.lookupClass().getClassLoader());
    return owner == null ? classFile : owner.rewriteGenerated(classFile, false);
  }

  /** Called before a package of this module tells its title, version or vendor. */
  public static void packageIsRead(Module module) {
    if (module.getClassLoader() instanceof PipelineLoader loader) {
      loader.packageIsRead();
    }
  }

  /** Whether the members of this class may differ from those that it was compiled with. */
  public static boolean isRewritten(Class<?> type) {
    return type.getClassLoader() instanceof PipelineLoader loader && loader.hasChangedMembers(type);
  }

  public static long serialVersion(Class<?> rewritten) {
    return ((PipelineLoader) rewritten.getClassLoader()).serialVersionAsCompiled(rewritten);
  }
}
