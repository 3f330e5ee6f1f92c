package dev.tidemark.determinism.runtime;

import java.lang.ref.PhantomReference;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** No reference that a pipeline can watch is cleared while its trial runs. */
public final class References {
  private static volatile @Nullable Consumer<Class<?>> listener;

  private References() {}

  /** It is told the class of each weak or soft reference that is kept so. */
  public static void onEach(Consumer<Class<?>> next) {
    listener = next;
  }

  public static void created(Reference<?> reference, @Nullable Object referent) {
    World world = Control.trial();
    if (world != null && referent != null && isWatchable(reference.getClass())) {
      world.pin(referent);
      Consumer<Class<?>> told = listener;
      if (told != null && !(reference instanceof PhantomReference)) {
        // Linking the listener's code makes references too.
        Control.suspend();
        try {
          told.accept(reference.getClass());
        } finally {
          Control.resume();
        }
      }
    }
  }

  private static boolean isWatchable(Class<?> type) {
    return type.getClassLoader() != null
        || type == WeakReference.class
        || type == SoftReference.class
        || type == PhantomReference.class
        || type.getName().equals("java.util.WeakHashMap$Entry");
  }

  @SuppressWarnings("ReferenceEquality")
  public static boolean areSame(@Nullable Object one, @Nullable Object other) {
    return one == other;
  }
}
