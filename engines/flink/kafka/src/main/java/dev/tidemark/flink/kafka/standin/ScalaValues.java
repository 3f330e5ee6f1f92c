package dev.tidemark.flink.kafka.standin;

import java.util.ArrayList;
import java.util.List;
import org.apache.commons.lang3.ClassUtils;
import org.jspecify.annotations.Nullable;

/** Converts Scala's options and collections. Its library is the job's, so all goes by name. */
final class ScalaValues {
  private static final List<String> CONVERSIONS =
      List.of("toList", "toVector", "toSet", "toBuffer");

  private ScalaValues() {}

  static Object collection(Class<?> wanted, List<@Nullable Object> items)
      throws ReflectiveOperationException {
    Object buffer =
        Class.forName("scala.collection.JavaConverters", true, wanted.getClassLoader())
            .getMethod("asScalaBuffer", List.class)
            .invoke(null, items);
    for (String conversion : CONVERSIONS) {
      Object converted = call(buffer, conversion);
      if (wanted.isInstance(converted)) {
        return converted;
      }
    }
    throw new InstantiationException("a stand-in cannot make a " + wanted.getName());
  }

  /** Whether it is an option or a collection. */
  static boolean holdsItems(Class<?> type) {
    return type.getName().startsWith("scala.")
        && (isOption(type)
            || ClassUtils.getAllInterfaces(type).stream()
                .anyMatch(each -> each.getName().equals("scala.collection.Iterable")));
  }

  static boolean isOption(Class<?> type) {
    return type.getName().equals("scala.Some") || type.getName().equals("scala.None$");
  }

  static List<Object> itemsOf(Object holder) throws ReflectiveOperationException {
    Object iterator = call(holder, "iterator");
    Class<?> declared =
        Class.forName("scala.collection.Iterator", true, holder.getClass().getClassLoader());
    List<Object> items = new ArrayList<>();
    while ((Boolean) declared.getMethod("hasNext").invoke(iterator)) {
      items.add(declared.getMethod("next").invoke(iterator));
    }
    return items;
  }

  private static Object call(Object owner, String method) throws ReflectiveOperationException {
    return owner.getClass().getMethod(method).invoke(owner);
  }
}
