package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.runtime.Control;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;

/** A handle reaches a static field unseen, so making one counts as reflection on that field. */
public final class FieldHandles {
  private FieldHandles() {}

  public static MethodHandle findStaticGetter(
      Lookup lookup, Class<?> owner, String name, Class<?> type)
      throws NoSuchFieldException, IllegalAccessException {
    return announced(lookup.findStaticGetter(owner, name, type));
  }

  public static MethodHandle findStaticSetter(
      Lookup lookup, Class<?> owner, String name, Class<?> type)
      throws NoSuchFieldException, IllegalAccessException {
    return announced(lookup.findStaticSetter(owner, name, type));
  }

  public static VarHandle findStaticVarHandle(
      Lookup lookup, Class<?> owner, String name, Class<?> type)
      throws NoSuchFieldException, IllegalAccessException {
    announced(lookup.findStaticGetter(owner, name, type));
    return lookup.findStaticVarHandle(owner, name, type);
  }

  private static MethodHandle announced(MethodHandle handle) {
    Field field;
    Control.suspend();
    try {
      field = MethodHandles.reflectAs(Field.class, handle);
    } finally {
      Control.resume();
    }
    Statics.beforeAccess(field);
    return handle;
  }
}
