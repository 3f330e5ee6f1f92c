package dev.tidemark.query;

import com.google.common.collect.Maps;
import dev.tidemark.query.conditions.QueryNeeds;
import dev.tidemark.query.conditions.Witness;
import dev.tidemark.query.conditions.Witnesses;
import dev.tidemark.query.sketch.Sketch;
import dev.tidemark.query.sql.Changes;
import dev.tidemark.query.sql.Dialect;
import dev.tidemark.query.sql.JobFunction;
import dev.tidemark.query.sql.Program;
import dev.tidemark.query.sql.Release;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.contract.OpaqueField;
import dev.tidemark.spec.contract.RowSpelling;
import dev.tidemark.spec.fields.Cell;
import dev.tidemark.spec.fields.Wire;
import dev.tidemark.spec.sql.Declared;
import dev.tidemark.spec.times.CopiedTime;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.workload.aim.QuerySketch;
import dev.tidemark.workload.format.Copies;
import dev.tidemark.workload.format.ExpectedRows;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.jspecify.annotations.Nullable;

/** One output's query, compiled once for a commit. It runs on one seed's events at a time. */
public final class Query {
  /** As Flink's JSON format writes them by default. */
  private static final DateTimeFormatter SQL_TIME =
      new DateTimeFormatterBuilder()
          .appendPattern("HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .toFormatter(Locale.ROOT);

  private static final DateTimeFormatter SQL_TIMESTAMP =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-MM-dd ")
          .append(SQL_TIME)
          .toFormatter(Locale.ROOT);

  private final Contract contract;
  private final String name;
  private final JobCode job;
  private final Release release;
  private final List<JobFunction> functions = new ArrayList<>();
  private final boolean byWindow;
  private final boolean byEvent;
  private final boolean neverDeletes;
  private final Contract.Output output;
  private final ExpectedRows expected;
  private final Declared declared;
  private final List<RelDataTypeField> columns;
  private final String[] names;
  private final Map<String, CopiedTime> times;
  final Program program;
  private final Dialect dialect;
  private final Supplier<RelNode> asWritten;
  private final Supplier<RelNode> freshPlan;
  private @Nullable TrueEvents events;
  private @Nullable Map<Witness, Program> witnesses;

  /**
   * @throws BadInputException if the output's query cannot be run
   */
  public Query(Contract contract, String name) {
    this(contract, name, JobCode.NONE, Release.NEWEST);
  }

  public Query(Contract contract, String name, JobCode job, Release release) {
    this(contract, name, job, release, UnaryOperator.identity());
  }

  private Query(
      Contract contract,
      String name,
      JobCode job,
      Release release,
      UnaryOperator<RelNode> narrowing) {
    this.job = job;
    this.release = release;
    this.contract = contract;
    this.name = name;
    Contract.Output stated = Objects.requireNonNull(contract.outputs().get(name));
    Map<String, InputTable> tables = new LinkedHashMap<>();
    Supplier<TrueEvents> now = () -> Objects.requireNonNull(events);
    String sql = Objects.requireNonNull(stated.query());
    try {
      declared = Declared.in(sql);
      int number = 0;
      for (var input : contract.inputs().entrySet()) {
        DeclaredTypes types =
            new DeclaredTypes(
                declared.inputs().getOrDefault(input.getKey(), List.of()), stated.tolerance() == 0);
        tables.put(input.getKey(), new InputTable(number, input.getValue(), types, false, now));
        if (input.getValue().changelog() != null) {
          tables.putIfAbsent(
              input.getKey() + Changes.SUFFIX,
              new InputTable(number, input.getValue(), types, true, now));
        }
        number++;
      }
      if (JobFunction.anyIn(sql)) {
        job.run(
            () ->
                functions.addAll(
                    JobFunction.declaredIn(sql, Thread.currentThread().getContextClassLoader())));
      }
      dialect =
          new Dialect(
              tables,
              Maps.transformValues(tables, InputTable::narrowest),
              isOfAScript(),
              release,
              functions);
      freshPlan = () -> dialect.plan(sql);
      RelNode plan = freshPlan.get();
      LocalZone.requireNoPartIn(plan, declared);
      columns = withRoomIn(stated.wire(), plan.getRowType().getFieldList());
      names = columns.stream().map(RelDataTypeField::getName).toArray(String[]::new);
      times = new SelectedTimes(contract).in(dialect.plan(sql, SelectedTimes::withCutsShown));
      asWritten = () -> dialect.asWritten(sql);
      byWindow = ClosedWindows.settleAllRowsOf(plan);
      byEvent = EventRows.of(plan).filter(EventRows::goesByTime).isPresent();
      neverDeletes =
          stated.key() != null
              && contract.inputs().values().stream().allMatch(input -> input.changelog() == null)
              && LastingRows.keepEachKey(plan, stated.key());
      program = new Program(narrowing.apply(plan));
    } catch (RuntimeException | AssertionError e) {
      throw new BadInputException(
          "contract.outputs.%s.query cannot be run: %s".formatted(name, Program.reason(e)), e);
    }
    List<String> untold = new ArrayList<>(OpaqueField.namesIn(stated.wire()));
    untold.retainAll(OpaqueField.namesIn(contract));
    untold.removeAll(copied());
    untold.removeIf(
        field -> stated.fields().keySet().stream().anyMatch(own -> Cell.covers(own, field)));
    output = stated.ignoring(untold);
    expected = new ExpectedRows(output, new Copies(contract, output, copied()));
  }

  /** {@code SELECT *} asks for an opaque field only if the output's schema has a place for it. */
  private List<RelDataTypeField> withRoomIn(Wire wire, List<RelDataTypeField> all) {
    Set<String> places = wire.columns().keySet();
    Set<String> opaque = OpaqueField.namesIn(contract);
    return all.stream()
        .filter(
            column ->
                places.isEmpty()
                    || !InputTable.isOpaque(column.getType())
                    || !opaque.contains(column.getName())
                    || places.stream().anyMatch(place -> Cell.covers(column.getName(), place)))
        .toList();
  }

  /** Its stages, as far as stages can say it. */
  public QuerySketch sketch() {
    return sketch(true);
  }

  /**
   * @param followsRanks whether it has the filters that keep one row of each key
   */
  public QuerySketch sketch(boolean followsRanks) {
    return Sketch.of(
        asWritten.get(),
        contract,
        name,
        QueryNeeds.of(Program.flat(freshPlan.get()), contract, name, isOfAScript()),
        followsRanks);
  }

  /**
   * Asks which of its conditions the events put to the test.
   *
   * @return what notes the answers, once all questions have been asked
   */
  public Runnable observe(Together seed, MetConditions met) {
    if (witnesses == null) {
      Map<Witness, Program> compiled = new LinkedHashMap<>();
      Witnesses.of(Program.flat(freshPlan.get()), contract, isOfAScript())
          .forEach(each -> compiled.put(each, Program.withoutColumns(each.plan())));
      witnesses = compiled;
    }
    Map<Witness, Together.Answer<Boolean>> answers = new LinkedHashMap<>();
    witnesses.forEach(
        (witness, plan) -> {
          if (met.asksFor(witness)) {
            answers.put(witness, seed.ask(this, plan, () -> hasARow(plan, seed.events)));
          }
        });
    return () -> answers.forEach((witness, answer) -> met.note(name, witness, isTrue(answer)));
  }

  private boolean hasARow(Program witness, TrueEvents seed) throws SQLException {
    boolean[] found = {false};
    on(seed, () -> found[0] = witness.hasARow(seed.newShelf()));
    return found[0];
  }

  private static boolean isTrue(Together.Answer<Boolean> answer) {
    try {
      return answer.get();
    } catch (SQLException guardedInTheQuery) {
      // A test that throws without the CASE around it has shown nothing.
      return false;
    }
  }

  private boolean isOfAScript() {
    return !declared.inputs().isEmpty();
  }

  /** Whether it is an upsert's, and no event can take one of its rows away. */
  public boolean neverDeletes() {
    return neverDeletes;
  }

  /** Its columns that are copies of opaque fields. */
  public List<String> copied() {
    return columns.stream()
        .filter(column -> InputTable.isOpaque(column.getType()))
        .map(RelDataTypeField::getName)
        .toList();
  }

  /** Its columns that are copies of times. */
  public Map<String, CopiedTime> copiedTimes() {
    Map<String, CopiedTime> checked = new TreeMap<>(times);
    checked
        .keySet()
        .removeIf(
            column ->
                output.fields().keySet().stream()
                    .anyMatch(ignored -> Cell.covers(ignored, column)));
    return checked;
  }

  /** Its output, which ignores a field that is named like an opaque one and is not copied. */
  public Contract.Output output() {
    return output;
  }

  /** Whether each row is that of one window, or of one event and what went before it. */
  public boolean saysWhenRowsAreDue() {
    return byWindow || byEvent;
  }

  /** The rows that a watermark has made final, if it {@link #saysWhenRowsAreDue}. */
  public Optional<Query> ofWindowsClosedBy(long watermark) {
    UnaryOperator<RelNode> part =
        plan ->
            byWindow
                ? ClosedWindows.only(plan, watermark)
                : EventRows.of(plan).orElseThrow().passedBy(watermark);
    return saysWhenRowsAreDue()
        ? Optional.of(new Query(contract, name, job, release, part))
        : Optional.empty();
  }

  /** The watermarks that make rows final, if it {@link #saysWhenRowsAreDue}. */
  public NavigableSet<Long> dueTimes(TrueEvents seed) throws SQLException {
    NavigableSet<Long> due = new TreeSet<>();
    if (byWindow) {
      run(DueTimes.programOf(freshPlan.get()), seed, row -> DueTimes.add(row, due));
    } else if (byEvent) {
      run(
          DueTimes.programOf(EventRows.of(freshPlan.get()).orElseThrow()),
          seed,
          row -> DueTimes.add(row, due));
    }
    return due;
  }

  /** The rows that are the same however the ties of a top-N are broken. */
  public Query withoutTies() {
    return new Query(contract, name, job, release, Ties::leftOutOf);
  }

  /**
   * Gives each row, flat and without the fields that the contract ignores.
   *
   * @param inTable whether the output is a table, whose timestamps are read as milliseconds
   * @throws SQLException if the query fails on these events, as by dividing by zero
   */
  public void run(TrueEvents seed, boolean inTable, Consumer<Map<String, Object>> rows)
      throws SQLException {
    run(program, seed, values -> rows.accept(flat(values, inTable)));
  }

  /** Whether another text has the same plan. */
  boolean means(Supplier<String> sql) {
    try {
      return RelOptUtil.toString(dialect.plan(sql.get()))
          .equals(RelOptUtil.toString(freshPlan.get()));
    } catch (RuntimeException | AssertionError noQuery) {
      return false;
    }
  }

  /** Whether it has one of the job's functions. */
  public boolean callsTheJob() {
    return !functions.isEmpty();
  }

  /** The same query, on inputs whose fields have other types. */
  public Query over(Map<String, Contract.Input> inputs) {
    return inputs.equals(contract.inputs())
        ? this
        : new Query(contract.withInputs(inputs), name, job, release);
  }

  /** Another query on the same tables, which has the same columns. */
  Program compile(String sql) {
    return new Program(dialect.plan(sql));
  }

  /** One of the rows that a plan has given, as {@link #run} gives it. */
  Map<String, Object> flat(List<@Nullable Object> values, boolean inTable) {
    @Nullable Object[] written = new Object[names.length];
    for (int at = 0; at < names.length; at++) {
      written[at] = asWritten(names[at], values.get(columns.get(at).getIndex()), inTable);
    }
    return expected.flat(new Object2ObjectArrayMap<>(names, written));
  }

  void run(Program plan, TrueEvents seed, Consumer<List<@Nullable Object>> rows)
      throws SQLException {
    on(seed, () -> plan.run(seed.newShelf(), rows));
  }

  private void on(TrueEvents seed, Runnable work) throws SQLException {
    // Another of its plans may be waiting further down the stack.
    TrueEvents outer = events;
    events = seed;
    try {

      JobCode place = functions.isEmpty() ? Runnable::run : job;
      place.run(work);
    } catch (RuntimeException | LinkageError | AssertionError e) {
      // A constant is computed when its class is loaded.
      throw new SQLException(Program.reason(e), e);

    } finally {
      events = outer;
    }
  }

  private Object inJson(String column, LocalDateTime time) {
    return switch (output.spellingOrUsual().times().getOrDefault(column, RowSpelling.Time.SQL)) {
      case SQL -> SQL_TIMESTAMP.format(time);
      case SQL_UTC -> SQL_TIMESTAMP.format(time) + "Z";
      case ISO -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
      case ISO_UTC -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time) + "Z";
      case MILLIS -> time.toInstant(ZoneOffset.UTC).toEpochMilli();
      case SECONDS -> time.toEpochSecond(ZoneOffset.UTC);
    };
  }

  private @Nullable Object asWritten(String column, @Nullable Object value, boolean inTable) {
    // These come first, as the JVM is slow to find that a class lacks an interface.
    if (value instanceof Long || value instanceof BigDecimal || value instanceof Integer) {
      return value;
    }
    if (value instanceof String text) {
      return text.equals(declared.nullTexts().get(column)) ? null : text;
    }
    boolean json = output.wire().format() == Wire.Format.JSON && !inTable;
    if (value instanceof Float single && declared.typeInSink(column).equals("DOUBLE")) {
      return asWritten(column, single.doubleValue(), inTable);
    }
    if (value instanceof LocalDate date && output.wire().avro()) {
      return date.toEpochDay();
    }
    if (value instanceof LocalDateTime time) {
      boolean seconds = output.spellingOrUsual().times().get(column) == RowSpelling.Time.SECONDS;
      return json || seconds ? inJson(column, time) : time.toInstant(ZoneOffset.UTC).toEpochMilli();
    }
    if (value instanceof LocalTime time) {
      return json
          ? SQL_TIME.format(release.knowsDigitsOfTime() ? time : time.withNano(0))
          : time.getLong(ChronoField.MILLI_OF_DAY);
    }
    if (value instanceof List<?> items) {
      return items.stream()
          .<@Nullable Object>map(item -> asWritten(column, item, inTable))
          .toList();
    }
    if (value instanceof Map<?, ?> entries) {
      Map<Object, @Nullable Object> written = new HashMap<>();
      entries.forEach((key, item) -> written.put(key, asWritten(column, item, inTable)));
      return written;
    }
    // JSON has no NaN, and no infinity.
    return json && value instanceof Number number && !Double.isFinite(number.doubleValue())
        ? number.toString()
        : value;
  }
}
