package dev.tidemark.guard;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.metrics.Metric;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.metrics.groups.UnregisteredMetricsGroup;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Type;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.jspecify.annotations.Nullable;

/**
 * A digest of how events get their times: the {@link Slice} of an assigner and of the decoders and
 * functions before it, and the values that this code reads from them.
 */
final class Stamps {
  private static final Pattern BLIND_ASSIGNERS =
      Pattern.compile("org\\.apache\\.flink\\..*\\.(RecordTimestamp|IngestionTime)Assigner");
  private static final Set<String> NO_ENTRIES =
      Set.of(
          "equals",
          "hashCode",
          "toString",
          "close",
          "getProducedType",
          "serialize",
          "createWatermarkGenerator",
          "getCurrentWatermark");

  private static final long BUDGET = 40_000_000;

  private final JobCode code = new JobCode();
  private final Slice slice = new Slice(code, new Budget(BUDGET));
  private final Set<Object> open = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Class<?>> entered = new HashSet<>();
  private final ByteArrayOutputStream text = new ByteArrayOutputStream();

  private Stamps() {}

  /** Null if the assigner cannot be made outside a task, or something cannot be read. */
  static @Nullable String of(WatermarkStrategy<?> strategy, List<Object> before) {
    try {
      Object assigner = strategy.createTimestampAssigner(UnregisteredMetricsGroup::new);
      boolean blind = BLIND_ASSIGNERS.matcher(assigner.getClass().getName()).matches();
      return new Stamps().digest(List.of(assigner, blind ? List.of() : before));
    } catch (Throwable unreadable) {
      // The job's static initializers may throw anything. Only a broken JVM ends its start.
      if (unreadable instanceof VirtualMachineError
          && !(unreadable instanceof StackOverflowError)) {
        throw (VirtualMachineError) unreadable;
      }
      return null;
    }
  }

  /** The code says which values count, and those bring more code. */
  private String digest(List<Object> functions) throws IOException, ReflectiveOperationException {
    do {
      text.reset();
      addValue(functions);
    } while (slice.grow());
    add(SliceText.of(code, slice));
    return UUID.nameUUIDFromBytes(text.toByteArray()).toString();
  }

  private void addValue(@Nullable Object value) throws IOException, ReflectiveOperationException {
    slice.budget.spend(Budget.VALUE);
    if (value == null || value instanceof String || value instanceof DateTimeFormatter) {
      add(SliceText.ofValue(value));
    } else if (!isPlumbing(value) && open.add(value)) {
      addObject(value);
      open.remove(value);
    }
  }

  private static boolean isPlumbing(Object value) {
    return value instanceof Metric
        || value instanceof MetricGroup
        || value instanceof TypeInformation
        || value instanceof TypeSerializer;
  }

  private void addObject(Object value) throws IOException, ReflectiveOperationException {
    Class<?> type = value.getClass();
    if (value instanceof Class) {
      addEntries((Class<?>) value);
    } else if (type.isSynthetic()) {
      addLambda(value);
    } else if (value instanceof Object[] || (value instanceof List && JobCode.isLibrary(type))) {
      for (Object item : value instanceof List ? ((List<?>) value).toArray() : (Object[]) value) {
        addValue(item);
      }
    } else if (!JobCode.isLibrary(type)) {
      add(value instanceof Enum ? ((Enum<?>) value).name() : "");
      addEntries(type);
      addFields(value);
    } else if (type.getName().startsWith("org.apache.flink.") && !(value instanceof Enum)) {
      add(type.getSimpleName());
      addFields(value);
    } else {
      try (ObjectOutputStream out = new TimelessOutput(text)) {
        out.writeObject(value);
      }
    }
  }

  /** What Flink or Kafka can call: the methods of their own types. */
  private void addEntries(Class<?> type) throws IOException {
    if (JobCode.isLibrary(type) || !entered.add(type)) {
      return;
    }
    String name = code.nameOf(type);
    if (code.lineage(name).isEmpty()) {
      throw new IOException(name + " has no class file");
    }
    Set<String> callbacks = callbacks(type).collect(Collectors.toSet());
    slice.addReceiver(name);
    code.methods(name)
        .filter(method -> callbacks.contains(method.name) && !NO_ENTRIES.contains(method.name))
        .sorted(Comparator.comparing(method -> method.name))
        .forEach(slice::enter);
  }

  private static Stream<String> callbacks(Class<?> type) {
    boolean calls =
        type.getName().startsWith("org.apache.flink.")
            || type.getName().startsWith("org.apache.kafka.")
            || type.getName().startsWith("java.util.function.");
    return Stream.concat(
        calls ? Stream.of(type.getDeclaredMethods()).map(Method::getName) : Stream.empty(),
        Stream.<Class<?>>concat(
                Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
            .flatMap(Stamps::callbacks));
  }

  private void addLambda(Object function) throws IOException, ReflectiveOperationException {
    String name = code.nameOf(function.getClass());
    if (!(function instanceof Serializable)) {
      addLambdasBeside(function, name.substring(0, name.indexOf("$$Lambda")));
      return;
    }
    Method describe = function.getClass().getDeclaredMethod("writeReplace");
    describe.setAccessible(true);
    SerializedLambda lambda = (SerializedLambda) describe.invoke(function);
    String method = lambda.getImplMethodName();
    var body = code.method(lambda.getImplClass(), method, lambda.getImplMethodSignature());
    body.ifPresentOrElse(slice::enter, () -> add(method.startsWith("lambda$") ? "lambda" : method));
    for (int held = 0; held < lambda.getCapturedArgCount(); held++) {
      Object value = lambda.getCapturedArg(held);
      if (held == 0 && value != null && !method.startsWith("lambda$")) {
        code.method(code.nameOf(value.getClass()), method, lambda.getImplMethodSignature())
            .ifPresent(slice::enter);
        addValue(value);
      } else if (body.isEmpty()) {
        addValue(value);
      } else if (slice.uses(body.get(), held)) {
        addHeldByTheJob(value);
      }
    }
  }

  /** Only a serializable lambda names its method, so this takes each that could be the one. */
  private void addLambdasBeside(Object function, String host)
      throws IOException, ReflectiveOperationException {
    String made = ")" + Type.getDescriptor(function.getClass().getInterfaces()[0]);
    code.methods(host)
        .flatMap(method -> Stream.of(method.instructions.toArray()))
        .filter(
            step ->
                step instanceof InvokeDynamicInsnNode
                    && ((InvokeDynamicInsnNode) step).desc.endsWith(made))
        .forEach(step -> slice.callees(step).forEach(slice::enter));
    addFields(function);
  }

  private void addFields(Object owner) throws IOException, ReflectiveOperationException {
    for (Class<?> type = owner.getClass();
        type != null && type.getClassLoader() != null;
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) != 0
            || isSchema(field)) {
          continue;
        }
        if (JobCode.isLibrary(owner.getClass())) {
          addValue(Fields.field(owner, field.getName()));
        } else if (type.isSynthetic() || slice.reads(field.getName())) {
          addHeldByTheJob(Fields.field(owner, field.getName()));
        }
      }
    }
  }

  /** A reader's schema changes with each new field, and Avro hands the others on as they were. */
  private static boolean isSchema(Field field) {
    return field.getType().getName().equals("org.apache.avro.Schema")
        || (field.getType() == String.class && field.getName().matches("(?i).*schema.*"));
  }

  private void addHeldByTheJob(@Nullable Object value)
      throws IOException, ReflectiveOperationException {
    Object asked = value == null ? null : Options.askedFor(value, slice).orElse(null);
    addValue(asked == null ? value : asked);
  }

  private void add(String word) {
    text.writeBytes((word + " ").getBytes(UTF_8));
  }
}
