package dev.tidemark.flink.iceberg;

import static org.apache.commons.lang3.reflect.MethodUtils.invokeMethod;

import dev.tidemark.flink.bind.Binding;
import dev.tidemark.flink.bind.BindingProvider;
import dev.tidemark.flink.bind.BoundSource;
import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.bind.Site;
import dev.tidemark.flink.bind.SpecTables;
import dev.tidemark.flink.files.FileSinkBinding;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.Spec;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.flink.api.connector.sink2.Sink;
import org.jspecify.annotations.Nullable;

/** Runs Iceberg's sinks as they are, and holds the trial's {@link Warehouse}. */
public final class IcebergBinding implements Binding {
  private static final String SINKS = "org.apache.iceberg.flink.sink.";

  /** A job loads its tables in its main method, where no task could say whose trial it is. */
  private static final ThreadLocal<WeakReference<@Nullable IcebergBinding>> NEWEST =
      ThreadLocal.withInitial(() -> new WeakReference<>(null));

  /** Found by the host. */
  public static final class Provider implements BindingProvider {
    @Override
    public Rank rank() {
      return Rank.KNOWN_CONNECTOR;
    }

    @Override
    public Binding open(Spec spec, ClassLoader userCode, long seed) {
      IcebergBinding binding = new IcebergBinding(spec, userCode);
      NEWEST.set(new WeakReference<>(binding));
      return binding;
    }
  }

  private final Spec spec;
  private final Warehouse warehouse;
  private final Set<String> sinks = new TreeSet<>();

  private IcebergBinding(Spec spec, ClassLoader userCode) {
    this.spec = spec;
    warehouse = new Warehouse(spec, userCode);
  }

  @Override
  public void showFineDigits() {
    warehouse.showsFineDigits = true;
  }

  public static Warehouse warehouse() {
    IcebergBinding binding = NEWEST.get().get();
    if (binding == null) {
      throw new EngineFailure(
          "The job loads an Iceberg table, which only a spec can define. Write one with the table under pipeline.tables.");
    }
    return binding.warehouse;
  }

  /** The job's classes are made to call this before each {@code DataWriter.write}. */
  public static void writesRow(Object dataWriter) {
    RunningTask task = RunningTask.currentOrNull();
    if (task != null) {
      task.binding(IcebergBinding.class).warehouse.writesRow(dataWriter, task);
    }
  }

  static @Nullable Object field(Object owner, String name) {
    Field field = FieldUtils.getField(owner.getClass(), name, true);
    try {
      return field == null ? null : field.get(owner);
    } catch (IllegalAccessException e) {
      throw new EngineFailure("This release of Iceberg is not hosted.", e);
    }
  }

  @Override
  public Optional<BoundSource<?, ?>> bindSource(Object source, Site site) {
    return Optional.empty();
  }

  @Override
  public Optional<Sink<?>> bindSink(Sink<?> sink, Site site) {
    if (!sink.getClass().getName().startsWith(SINKS) || !take(sink, site)) {
      return Optional.empty();
    }
    if (Boolean.TRUE.equals(field(sink, "compactMode"))
        || Boolean.TRUE.equals(field(sink, "maintenanceEnabled"))) {
      site.refuse("Iceberg's table maintenance is not hosted. Turn it off with an argument.");
    }
    return Optional.of(sink);
  }

  /** {@code FlinkSink} is a writer, a committer and a sink that gets nothing. */
  @Override
  public boolean bindOperator(Object operator, Site site) {
    return operator.getClass().getName().equals(SINKS + "IcebergStreamWriter")
        && take(operator, site);
  }

  private boolean take(Object connector, Site site) {
    if (site.boundTo(connector, spec, spec.contract().outputs().keySet())
        .filter(output -> FileSinkBinding.isLeftOut(output, spec))
        .isPresent()) {
      return false;
    }
    sinks.add(site.name());
    noteEqualityColumns(connector);
    site.job().writesAnywhere();
    site.job().outputsInTables.addAll(SpecTables.inIceberg(spec).keySet());
    return true;
  }

  /** {@code FlinkSink}'s writer has them in its factory, and {@code IcebergSink} in itself. */
  private void noteEqualityColumns(Object connector) {
    Object factory = field(connector, "taskWriterFactory");
    if (!(field(factory == null ? connector : factory, "equalityFieldIds")
            instanceof Collection<?> ids)
        || ids.isEmpty()) {
      return;
    }
    try {
      Object table = field(connector, "table");
      Object name = table == null ? field(connector, "fullTableName") : invokeMethod(table, "name");
      Object schema = factory == null ? invokeMethod(table, "schema") : field(factory, "schema");
      List<String> columns = new ArrayList<>();
      for (Object id : ids) {
        columns.add((String) invokeMethod(schema, "findColumnName", id));
      }
      warehouse
          .equalityColumns
          .computeIfAbsent(String.valueOf(name), first -> new HashSet<>())
          .add(columns);
    } catch (ReflectiveOperationException e) {
      throw new EngineFailure("This release of Iceberg is not hosted.", e);
    }
  }

  @Override
  public boolean readsRowsBack() {
    return true;
  }

  @Override
  public void report(Hazards hazards) {
    CatalogRules.RULES.report("The Iceberg catalog", warehouse.settings, hazards);
    warehouse.places.forEach(
        (name, places) -> {
          String table = Warehouse.lastNameOf(name);
          if (places.size() > 1) {
            hazards.notModelled(
                Assumption.SETTINGS,
                table + ".path",
                "The rows of %s go to %s, so a reader of one table misses some."
                    .formatted(table, String.join(" and to ", places)));
          }
        });
  }

  @Override
  public List<String> describe() {
    return sinks.stream()
        .map(
            "Sink \"%s\": all of it is real, and its table is read back at each commit. The catalog and the file system are simulated."
                ::formatted)
        .toList();
  }
}
