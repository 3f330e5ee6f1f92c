package dev.tidemark.determinism.load;

import dev.tidemark.determinism.rewrite.Plans;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The guards of one loader's classes, for reflection, which passes none by itself. */
final class Guards {
  private final ClassLoader loader;
  private final Plans plans;
  private final Map<Class<?>, Optional<MethodHandle>> found = new HashMap<>();

  Guards(ClassLoader loader, Plans plans) {
    this.loader = loader;
    this.plans = plans;
  }

  /** Call it under the loader's lock. */
  Optional<MethodHandle> of(Class<?> type) {
    return found.computeIfAbsent(type, key -> planned(key).map(this::find));
  }

  private Optional<Map.Entry<String, String>> planned(Class<?> type) {
    synchronized (plans) {
      return plans.guardOf(type.getName().replace('.', '/'));
    }
  }

  static void pass(MethodHandle guard) {
    try {
      guard.invokeExact();
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new ExceptionInInitializerError(e);
    }
  }

  private MethodHandle find(Map.Entry<String, String> guard) {
    try {
      Class<?> holder = loader.loadClass(guard.getKey());
      return MethodHandles.privateLookupIn(holder, MethodHandles.lookup())
          .findStatic(holder, guard.getValue(), MethodType.methodType(void.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot initialise " + guard.getKey(), e);
    }
  }
}
