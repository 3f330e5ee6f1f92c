package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.get;
import static dev.tidemark.flink.internals.Reflection.set;

import dev.tidemark.sim.spi.EngineFailure;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.lang.ref.WeakReference;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.flink.api.java.functions.KeySelector;
import org.jspecify.annotations.Nullable;

/** The private parts of the Table API's planner and operators. Most jobs' hosts have neither. */
public final class TableInternals {
  private static final String TABLE = "org.apache.flink.table.";

  public static final boolean PRESENT =
      TableInternals.class.getResource("/org/apache/flink/table/api/TableEnvironment.class")
          != null;

  /** A raw type, or a structured one as either release of Flink writes it. */
  private static final Pattern NAMES_A_CLASS = Pattern.compile("RAW\\(|STRUCTURED|\\*");

  private static final Pattern CHANGELOG_FORMAT =
      Pattern.compile(
          "org\\.apache\\.flink\\.formats\\.json\\.(debezium|canal|maxwell|ogg)\\.\\w+DeserializationSchema");

  private static final List<String> CONSTANTS =
      List.of("java.util.TimeZone", "java.time.ZoneId", "org.slf4j.Logger");

  private static WeakReference<ClassLoader> compiledFor = new WeakReference<>(null);

  private TableInternals() {}

  /** Whether this is one of the Table API's classes. */
  public static boolean owns(Object any) {
    return any.getClass().getName().startsWith(TABLE);
  }

  /** The source of the operator that a factory of generated ones makes. */
  public static String codeOf(Object factory) {
    return get(get(factory, "generatedClass"), "code");
  }

  /** Whether it is a serializer of a table's rows, as {@link RowTimes} takes. */
  public static boolean isRowSerializer(@Nullable Object any) {
    return any != null
        && any.getClass().getName().equals(TABLE + "runtime.typeutils.RowDataSerializer");
  }

  /**
   * Static counters number the operators, the generated classes and the unnamed tables, so a plan
   * would depend on what its JVM has planned before.
   */
  public static void forgetEarlierJobs(ClassLoader userCode) {
    if (!PRESENT) {
      return;
    }
    Map.of(
            "planner.plan.nodes.exec.ExecNodeContext", "idCounter",
            "catalog.ContextResolvedTable", "uniqueId",
            "api.internal.TableImpl", "uniqueId",
            "data.conversion.StructuredObjectConverter", "nextUniqueClassId")
        .forEach((type, counter) -> Reflection.<AtomicInteger>get(load(type), counter).set(0));
    Object generator = get(load("planner.codegen.CodeGenUtils$"), "MODULE$");
    Reflection.<AtomicLong>get(generator, "nameCounter").set(0);
    // Flink 2.4 resets this one itself, and keeps it by thread.
    Object splits = get(load("codesplit.CodeSplitUtil"), "COUNTER");
    if (splits instanceof AtomicLong shared) {
      shared.set(0);
    }
    compileFor(userCode);
    Map<?, Class<?>> kept =
        get(get(load("runtime.generated.CompileUtils"), "COMPILED_CLASS_CACHE"), "localCache");
    kept.values().removeIf(TableInternals::hasStaticState);
  }

  /** A class with any other static field than its session's zone and its logger is made anew. */
  private static boolean hasStaticState(Class<?> generated) {
    return Arrays.stream(generated.getDeclaredFields())
        .filter(field -> Modifier.isStatic(field.getModifiers()))
        .anyMatch(
            field ->
                !CONSTANTS.contains(field.getType().getName())
                    || !Modifier.isFinal(field.getModifiers()));
  }

  /** Says whose generated classes are compiled from now on. */
  public static void compileFor(ClassLoader userCode) {
    if (PRESENT && compiledFor.get() != userCode) {
      forgetGeneratedClasses();
      forgetTypesOfClasses();
      compiledFor = new WeakReference<>(userCode);
    }
  }

  /**
   * Calcite interns a type by a digest that names a job's class but not its loader, and would hand
   * a later commit the earlier one's class. Other types stay, since constants may hold them.
   */
  private static void forgetTypesOfClasses() {
    try {
      Class<?> factory = Class.forName("org.apache.calcite.rel.type.RelDataTypeFactoryImpl");
      Method digest =
          Class.forName("org.apache.calcite.rel.type.RelDataType").getMethod("getFullTypeString");
      Map<?, ?> interned = get(get(factory, "DATATYPE_CACHE"), "map");
      Map<?, ?> rows = get(get(factory, "KEY2TYPE_CACHE"), "localCache");
      for (Collection<?> types : List.of(interned.keySet(), rows.values())) {
        for (Iterator<?> each = types.iterator(); each.hasNext(); ) {
          if (NAMES_A_CLASS.matcher((String) digest.invoke(each.next())).find()) {
            each.remove();
          }
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new EngineFailure("Calcite's caches of types cannot be emptied.", e);
    }
  }

  /**
   * Flink finds them by their loader's hash, which two commits' loaders can share in a trial. The
   * second would then call the first one's functions.
   */
  private static void forgetGeneratedClasses() {
    for (String name : List.of("COMPILED_CLASS_CACHE", "COMPILED_EXPRESSION_CACHE")) {
      Object cache = get(load("runtime.generated.CompileUtils"), name);
      // After five minutes of a trial's time they would be compiled again, and run cold.
      set(get(cache, "localCache"), "expireAfterAccessNanos", Long.MAX_VALUE);
      try {
        // Each release shades Guava into another package.
        Method invalidateAll = cache.getClass().getMethod("invalidateAll");
        invalidateAll.setAccessible(true);
        invalidateAll.invoke(cache);
      } catch (ReflectiveOperationException e) {
        throw new EngineFailure("Flink's " + name + " cannot be emptied.", e);
      }
    }
  }

  private static Class<?> load(String name) {
    try {
      return Class.forName(TABLE + name);
    } catch (ClassNotFoundException e) {
      throw new EngineFailure("This Flink has no " + TABLE + name + ".", e);
    }
  }

  /** The simple name of the class that does a window function's work, if the operator has one. */
  public static Optional<String> windowProcessorOf(Object operator) {
    return operator.getClass().getSimpleName().equals("WindowAggOperator")
        ? Optional.of(get(operator, "windowProcessor").getClass().getSimpleName())
        : Optional.empty();
  }

  /** Whether a source has a changelog format that is told to skip what it cannot parse. */
  public static boolean skipsUnreadableChanges(Serializable source) {
    List<Object> formats = new ArrayList<>();
    try (ObjectOutputStream parts =
        new ObjectOutputStream(OutputStream.nullOutputStream()) {
          {
            enableReplaceObject(true);
          }

          @Override
          protected Object replaceObject(Object part) {
            if (CHANGELOG_FORMAT.matcher(part.getClass().getName()).matches()) {
              formats.add(part);
            }
            return part;
          }
        }) {
      parts.writeObject(source);
    } catch (IOException leftToFlink) {
      // Flink rejects such a job in its own words.
      return false;
    }
    return formats.stream().anyMatch(format -> get(format, "ignoreParseErrors"));
  }

  /** Of a window's first phase, before it opens. */
  public static <F> void wrapBufferFactory(Object operator, UnaryOperator<F> wrapper) {
    set(operator, "windowBufferFactory", wrapper.apply(get(operator, "windowBufferFactory")));
  }

  /** A keyed operator asks its selector once for each record, before it takes the record. */
  public static void wrapKeySelector(
      Object operator, UnaryOperator<KeySelector<Object, Object>> wrapper) {
    set(operator, "stateKeySelector1", wrapper.apply(get(operator, "stateKeySelector1")));
  }

  /** Of a row that a window's first phase emits. */
  public static Object keyOf(Object partial) {
    return get(partial, "row1");
  }
}
