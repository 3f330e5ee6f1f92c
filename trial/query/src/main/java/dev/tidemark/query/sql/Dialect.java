package dev.tidemark.query.sql;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.config.CalciteConnectionProperty;
import org.apache.calcite.config.Lex;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.plan.Contexts;
import org.apache.calcite.plan.ConventionTraitDef;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.volcano.VolcanoPlanner;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelCollationTraitDef;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.schema.Table;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql2rel.RelDecorrelator;
import org.apache.calcite.sql2rel.SqlRexConvertletTable;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.apache.calcite.sql2rel.StandardConvertletTable;

/** Reads a query as Flink does: backticks, case, Flink's types and functions, nulls first. */
public final class Dialect {
  private static final CalciteConnectionConfig SETTINGS =
      CalciteConnectionConfig.DEFAULT.set(CalciteConnectionProperty.CASE_SENSITIVE, "true");

  private static final SqlParser.Config SYNTAX =
      SqlParser.config().withLex(Lex.JAVA).withConformance(SqlConformanceEnum.LENIENT);

  private final RelDataTypeFactory types = Types.factory();
  private final Set<String> columns = new HashSet<>();
  private final Functions functions;
  private final CalciteCatalogReader catalog;

  private final CalciteCatalogReader narrowest;
  private final boolean narrowestIsDeclared;
  private final Release release;

  public Dialect(
      Map<String, ? extends Table> tables,
      Map<String, ? extends Table> narrowest,
      List<JobFunction> ofTheJob) {
    this(tables, narrowest, false, Release.NEWEST, ofTheJob);
  }

  /**
   * @param narrowest the same tables, with the fewest digits that a job could declare for them
   * @param narrowestIsDeclared whether the job is known to declare just those
   */
  public Dialect(
      Map<String, ? extends Table> tables,
      Map<String, ? extends Table> narrowest,
      boolean narrowestIsDeclared,
      Release release,
      List<JobFunction> ofTheJob) {
    this.release = release;
    this.narrowestIsDeclared = narrowestIsDeclared;
    functions = new Functions(ofTheJob);
    catalog = catalogOf(tables);
    tables.values().forEach(table -> columns.addAll(table.getRowType(types).getFieldNames()));
    this.narrowest = catalogOf(narrowest);
  }

  private CalciteCatalogReader catalogOf(Map<String, ? extends Table> tables) {
    CalciteSchema schema = CalciteSchema.createRootSchema(false);
    tables.forEach(schema::add);
    for (String name : List.of("STRING", "string")) {
      schema.add(name, (RelDataTypeFactory each) -> each.createSqlType(SqlTypeName.VARCHAR));
    }
    return new CalciteCatalogReader(schema, List.of(), types, SETTINGS);
  }

  public static RelDataTypeFactory types() {
    return Types.factory();
  }

  public static SqlNode parse(String sql) {
    String query =
        JobFunction.DECLARATION
            .matcher(sql)
            .replaceAll(each -> each.group().replaceAll("\\S", " "));
    SqlNode parsed;
    try {
      parsed = SqlParser.create(query, SYNTAX).parseStmt();
    } catch (SqlParseException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    if (!parsed.isA(SqlKind.QUERY)) {
      throw new IllegalArgumentException("it must be a SELECT, with no INSERT");
    }
    return parsed;
  }

  /** With what is only Flink's syntax put in Calcite's. */
  private SqlNode read(String sql) {
    SqlNode query = TemporalJoins.marked(release.translated(parse(sql)));
    query = Objects.requireNonNull(query.accept(new NestedNames(columns, query)));
    return Objects.requireNonNull(query.accept(new WindowSyntax(sql)));
  }

  public RelNode plan(String sql) {
    return plan(sql, UnaryOperator.identity());
  }

  /**
   * @throws IllegalArgumentException if the query uses something that is not {@link Accepted}
   */
  public RelNode plan(String sql, UnaryOperator<SqlNode> edit) {
    return plan(sql, edit, call -> Conversions.of(call, release));
  }

  /**
   * A plan to read and not to run, whose casts, comparisons and averages are as they were written.
   * Its subqueries are joins.
   */
  public RelNode asWritten(String sql) {
    StandardConvertletTable usual = StandardConvertletTable.INSTANCE;
    RelNode plan =
        plan(
            sql,
            UnaryOperator.identity(),
            call ->
                call.getKind() == SqlKind.CAST
                        || call.isA(SqlKind.COMPARISON)
                        || call.getKind() == SqlKind.BETWEEN
                    ? usual.get(call)
                    : Conversions.of(call, release));
    return Program.decorrelated(Program.withoutSubqueries(plan));
  }

  private RelNode plan(String sql, UnaryOperator<SqlNode> edit, SqlRexConvertletTable conversions) {
    SqlValidator validator = validator(sql);
    SqlNode valid = validator.validate(edit.apply(read(sql)));
    release.refuseWhatItGetsWrongIn(valid);
    UsedForms.of(valid, validator).forEach(Accepted::require);
    VolcanoPlanner planner = new VolcanoPlanner(Contexts.of(SETTINGS));

    planner.addRelTraitDef(ConventionTraitDef.INSTANCE);
    planner.addRelTraitDef(RelCollationTraitDef.INSTANCE);
    RelOptCluster cluster = RelOptCluster.create(planner, new RoundingBuilder(types));
    SqlToRelConverter.Config config = SqlToRelConverter.config().withTrimUnusedFields(false);
    SqlToRelConverter converter =
        new SqlToRelConverter(null, validator, catalog, cluster, conversions, config);
    RelRoot root = converter.convertQuery(valid, false, true);
    RelNode flat = converter.flattenTypes(root.rel, true).accept(new TemporalJoins());
    return root.withRel(
            RelDecorrelator.decorrelateQuery(
                flat, config.getRelBuilderFactory().create(cluster, null)))
        .project(true);
  }

  Set<String> formsIn(String sql) {
    SqlValidator validator = validator(sql);
    return UsedForms.of(validator.validate(read(sql)), validator);
  }

  private SqlValidator validator(String sql) {
    return new Validator(
        functions,
        catalog,
        () -> Validator.after(functions, narrowest, read(sql)),
        narrowestIsDeclared);
  }
}
