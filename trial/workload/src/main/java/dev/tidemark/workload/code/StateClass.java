package dev.tidemark.workload.code;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a {@link StateCopy} knows of one class. */
final class StateClass {
  /** So deep it looks for something that can change, before it takes an object to hold one. */
  private static final int MOST_NESTED_VALUES = 4;

  /** The JDK's classes whose objects never change, though they may cache a hash or a text. */
  private static final Pattern VALUE =
      Pattern.compile(
          "java\\.(lang\\.(String|Boolean|Byte|Short|Character|Integer|Long|Float|Double|Class)"
              + "|math\\.\\w+|time\\.(\\w+|format\\.DateTimeFormatter)"
              + "|util\\.(UUID|Locale|Currency|regex\\.Pattern))");

  /** The JDK's classes whose objects are no more than their fields. */
  private static final Pattern DATA =
      Pattern.compile(
          "java\\.(lang\\.(Object|Record|Number|(Abstract)?StringBuilder)"
              + "|util\\.(concurrent\\.atomic\\.)?[^.]+)");

  private static final ClassValue<StateClass> ALL =
      new ClassValue<>() {
        @Override
        protected StateClass computeValue(Class<?> type) {
          return new StateClass(type);
        }
      };

  /** Those of a record are in the order of its constructor. */
  final Field[] fields;

  final boolean isTable;
  private final Class<?> type;
  private final boolean isValue;

  /** Its fields that hold objects, or null if some field is not final. */
  private final Field @Nullable [] finalParts;

  private @Nullable Constructor<?> canonical;
  private @Nullable MethodHandle allocate;

  private StateClass(Class<?> type) {
    this.type = type;
    isTable = Map.class.isAssignableFrom(type) || Set.class.isAssignableFrom(type);
    isValue = Enum.class.isAssignableFrom(type) || VALUE.matcher(type.getName()).matches();
    fields = isValue || type.isArray() ? new Field[0] : fieldsOf(type);
    finalParts =
        Arrays.stream(fields).allMatch(field -> Modifier.isFinal(field.getModifiers()))
            ? Arrays.stream(fields)
                .filter(field -> !field.getType().isPrimitive())
                .toArray(Field[]::new)
            : null;
  }

  /** It throws for an object that is more than data, or whose fields are closed. */
  static StateClass of(Object object) {
    return ALL.get(object.getClass());
  }

  private static Field[] fieldsOf(Class<?> type) {
    List<Field> all = new ArrayList<>();
    for (Class<?> each = type; each != null; each = each.getSuperclass()) {
      if ((each.getModule().isNamed() && !DATA.matcher(each.getName()).matches())
          || SequentialModel.Outputs.class.isAssignableFrom(each)
          || Values.class.isAssignableFrom(each)) {
        throw new IllegalArgumentException(each + " is more than data");
      }
      for (Field field : each.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          all.add(field);
        }
      }
    }
    if (type.isRecord()) {
      List<String> names =
          Arrays.stream(type.getRecordComponents()).map(RecordComponent::getName).toList();
      all.sort((one, other) -> names.indexOf(one.getName()) - names.indexOf(other.getName()));
    }
    return all.toArray(Field[]::new);
  }

  /** Such an object may be a constant that is told by its identity, so it must not be copied. */
  boolean cannotChange(Object object) throws IllegalAccessException {
    return isValue || cannotChange(object, MOST_NESTED_VALUES);
  }

  private boolean cannotChange(Object object, int depth) throws IllegalAccessException {
    if (type.isArray()) {
      return Array.getLength(object) == 0;
    }
    if (finalParts == null) {
      return false;
    }
    for (Field field : finalParts) {
      Object part = field.get(object);
      if (part != null && (depth == 0 || !of(part).cannotChange(part, depth - 1))) {
        return false;
      }
    }
    return true;
  }

  /** No constructor runs. */
  Object emptyLike(Object object) throws ReflectiveOperationException {
    if (type.isArray()) {
      return Array.newInstance(type.getComponentType(), Array.getLength(object));
    }
    if (allocate == null) {
      Field only = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
      only.setAccessible(true);
      allocate =
          MethodHandles.lookup()
              .unreflect(only.getType().getMethod("allocateInstance", Class.class))
              .bindTo(only.get(null));
    }
    try {
      return (Object) allocate.invokeExact(type);
    } catch (Error ofTheMachine) {
      throw ofTheMachine;
    } catch (Throwable thrown) {
      throw new InvocationTargetException(thrown);
    }
  }

  Object newRecord(@Nullable Object[] parts) throws ReflectiveOperationException {
    if (canonical == null) {
      canonical =
          type.getDeclaredConstructor(
              Arrays.stream(fields).map(Field::getType).toArray(Class<?>[]::new));
      canonical.setAccessible(true);
    }
    return canonical.newInstance(parts);
  }
}
