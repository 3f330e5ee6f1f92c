package dev.tidemark.query.sql;

import com.google.common.base.Throwables;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What generated code calls for a {@link JobFunction}. The thread's context loader is the job's.
 */
public final class JobCalls {
  static final int MOST_ARGUMENTS = 6;

  private record Instance(Object function, Method eval) {}

  /** Each run of a query has a thread of its own, and so new instances. */
  private static final ThreadLocal<Map<String, Instance>> INSTANCES =
      ThreadLocal.withInitial(HashMap::new);

  private JobCalls() {}

  static List<Method> evalsOf(Class<?> function) {
    return Arrays.stream(function.getMethods())
        .filter(method -> method.getName().equals("eval"))
        .toList();
  }

  /** It ignores the arguments that the function has no parameters for. */
  public static @Nullable Object call(
      String className,
      @Nullable Object first,
      @Nullable Object second,
      @Nullable Object third,
      @Nullable Object fourth,
      @Nullable Object fifth,
      @Nullable Object sixth) {
    try {
      Instance instance = instanceOf(className);
      Class<?>[] types = instance.eval.getParameterTypes();
      @Nullable Object[] arguments = {first, second, third, fourth, fifth, sixth};
      for (int place = 0; place < types.length; place++) {
        if (arguments[place] instanceof String text && types[place] != String.class) {
          arguments[place] = types[place].getMethod("fromString", String.class).invoke(null, text);
        }
      }
      Object result =
          instance.eval.invoke(instance.function, Arrays.copyOf(arguments, types.length));
      return result == null || result instanceof Number || result instanceof Boolean
          ? result
          : result.toString();
    } catch (ReflectiveOperationException e) {
      Throwable cause =
          e instanceof InvocationTargetException thrown ? thrown.getTargetException() : e;
      Throwables.throwIfInstanceOf(cause, Error.class);
      throw new IllegalStateException("the function " + className + " threw " + cause, e);
    }
  }

  private static Instance instanceOf(String className) throws ReflectiveOperationException {
    Instance instance = INSTANCES.get().get(className);
    if (instance == null) {
      Class<?> type =
          Class.forName(className, true, Thread.currentThread().getContextClassLoader());
      instance = new Instance(type.getConstructor().newInstance(), evalsOf(type).get(0));
      INSTANCES.get().put(className, instance);
    }
    return instance;
  }
}
