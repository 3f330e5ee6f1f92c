package dev.tidemark.query.sql;

import dev.tidemark.query.sql.Engine.Question;
import dev.tidemark.query.sql.Engine.Table;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Instances that share a query, each with a column of its result and columns of its tables. */
final class Batch {
  private static final int EVENTS = 48;
  private static final int VALUES_OF_EVENTS = 14;
  private static final List<@Nullable String> KEYS = Arrays.asList("a", "a", "bb", "c", null);

  /** A row of the table {@code t}, and the values in it that one instance is tried on. */
  record Try(int row, List<@Nullable Object> values) {}

  final List<Instance> instances;
  final List<List<Try>> tries = new ArrayList<>();
  private final Map<String, Table> tables = new LinkedHashMap<>();

  Batch(List<Instance> instances, Random random) {
    this.instances = instances;
    if (isRowByRow()) {
      tables.put("t", edgeValues(random));
    } else {
      tables.put("a", events(0, random));
      tables.put("b", events(1, random));
    }
  }

  boolean isRowByRow() {
    return instances.get(0).isRowByRow();
  }

  Question question(boolean forFlink) {
    String context = instances.get(0).context();
    String columns =
        IntStream.range(0, instances.size())
            .mapToObj(place -> instances.get(place).sql(forFlink, prefix(place)))
            .collect(Collectors.joining(", "));
    return new Question(
        context.isEmpty() ? columns : context.formatted(columns), tables, isRowByRow());
  }

  private static String prefix(int place) {
    return "v" + place + "_";
  }

  private Map<String, String> types(String... first) {
    Map<String, String> types = new LinkedHashMap<>();
    Arrays.stream(first).map(each -> each.split(" ", 2)).forEach(one -> types.put(one[0], one[1]));
    for (int place = 0; place < instances.size(); place++) {
      for (var column : instances.get(place).columns().entrySet()) {
        types.put(prefix(place) + column.getKey(), column.getValue().type());
      }
    }
    return types;
  }

  private Table edgeValues(Random random) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (Instance tried : instances) {
      List<Try> own = new ArrayList<>();
      for (List<@Nullable Object> values : tried.rows(random)) {
        List<@Nullable Object> row = new ArrayList<>(List.of(rows.size()));
        for (int place = 0; place < instances.size(); place++) {
          row.addAll(place == tries.size() ? values : instances.get(place).filler());
        }
        own.add(new Try(rows.size(), values));
        rows.add(row);
      }
      tries.add(own);
    }
    return new Table(types("id INT NOT NULL"), rows);
  }

  /** A column has few values, so that rows meet, and none that a sum would overflow. */
  private Table events(int leastSeconds, Random random) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    LocalDateTime time = LocalDateTime.parse("2026-01-31T23:59:40");
    for (long id = 1; id <= EVENTS; id++) {
      time = time.plusSeconds(leastSeconds + random.nextInt(2));
      List<@Nullable Object> row = new ArrayList<>(List.of(id, time));
      row.add(Instance.any(KEYS, random));
      for (Instance instance : instances) {
        for (Operand column : instance.columns().values()) {
          List<@Nullable Object> tame = new ArrayList<>(column.values());
          tame.removeIf(Operand::isExtreme);
          int drawn = random.nextInt(Math.min(tame.size(), VALUES_OF_EVENTS));
          row.add(drawn == 0 ? null : tame.get(drawn - 1));
        }
      }
      rows.add(row);
    }
    return new Table(types("id BIGINT NOT NULL", "ts TIMESTAMP(3) NOT NULL", "k STRING"), rows);
  }
}
