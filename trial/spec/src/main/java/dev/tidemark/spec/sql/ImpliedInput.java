package dev.tidemark.spec.sql;

import dev.tidemark.spec.text.Mistake;
import dev.tidemark.spec.text.Quantities;
import dev.tidemark.spec.yaml.Draft;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** Fills in what a source's table says of its input. */
record ImpliedInput(Catalog catalog, Table table, Draft input, long keys) {
  private static final int LONGEST_SUFFIX = 12;

  /** The keys are described by the first input, and by a changelog that cannot share those. */
  void fill(boolean withKeys) {
    refuseWhatCannotRun();
    boolean byHand = Formats.describedBy(input);
    Map<String, String> times = EventTime.columns(table);
    times.keySet().stream().findFirst().ifPresent(input.at("time")::fill);
    changelog();
    if (!table.rowtime.isEmpty()) {
      if (!input.at("time").given()
          && !table
              .metadata
              .getOrDefault(table.rowtime, "")
              .matches("(value.ingestion-)?timestamp")) {
        throw catalog.refusal(
            table,
            "no column is known to hold the time of %s. Give the input its 'time', and its spelling under 'versions'"
                .formatted(table.rowtime));
      }
      watermarks(input.at("watermarks").spelledOut("disorder"));
    }
    ImpliedKey.fill(catalog, table, input);
    if (!byHand) {
      StatedSchema.of(catalog, table).ifPresent(own -> own.fillSymbols(input.at("fields"), table));
      fields(times, withKeys);
    }
    new Formats(catalog, table).fill(input, byHand);
  }

  private void changelog() {
    if (table.connector().equals("upsert-kafka")) {
      input.at("changelog").fill("upsert");
    } else if (table.format().startsWith("debezium-") && !input.at("codec").given()) {
      boolean wrapped = table.formatOption("schema-include").equalsIgnoreCase("true");
      input.at("changelog").fill(wrapped ? "debezium-with-schema" : "debezium");
      String metadata = table.metadata.get(table.rowtime);
      if ("value.source.timestamp".equals(metadata) || Connector.TIME_OF_CHANGE.equals(metadata)) {
        input.at("time").fill(table.rowtime);
      }
    }
  }

  private void refuseWhatCannotRun() {
    String format = table.format();
    boolean replaced = !Connector.isKafka(table.connector());
    if (replaced
        && !table.metadata.values().stream()
            .allMatch(
                key ->
                    key.equals(Connector.TIME_OF_CHANGE) && Connector.isCdc(table.connector()))) {
      throw catalog.refusal(
          table, "its stand-in has no metadata for " + String.join(", ", table.metadata.keySet()));
    }
    if (!Formats.describedBy(input)
        && !format.equals("json")
        && !format.equals("debezium-json")
        && !new Formats(catalog, table).isAvro()) {
      throw catalog.refusal(
          table,
          format.matches("(canal|maxwell|ogg)-.*")
              ? "a changelog in the format '%s' cannot be generated. Debezium's and upsert-kafka's can"
                  .formatted(format)
              : "records in the format '%s' cannot be generated from its columns. Give the input a 'codec', or for Protobuf a 'schema'"
                  .formatted(format));
    }
  }

  private void fields(Map<String, String> times, boolean withKeys) {
    Formats formats = new Formats(catalog, table);
    String time = input.at("time").text();
    table
        .leaves()
        .forEach(
            (column, type) -> {
              // If the spec names another column, the script's is just some time.
              boolean isEventTime =
                  column.equals(time) || (times.containsKey(column) && times.containsKey(time));
              String spelling = times.getOrDefault(column, "") + formats.spelling(type);
              String mapping = (isEventTime ? time : column) + spelling;
              if (!mapping.equals(column)) {
                Formats.versionsOf(input).stream()
                    .filter(version -> !version.at("defaults").keys().contains(column))
                    .forEach(version -> version.at("fields").at(column).fill(mapping));
              }
              if (!isEventTime && (withKeys || !input.at("key").texts().contains(column))) {
                describe(
                    column, times.containsKey(column) ? "time" : formats.description(type), type);
              }
            });
  }

  /** The key then needs a value for each life, so its range is left open. */
  private boolean livesMakeKeys() {
    Draft inputs = input.top().at("contract").at("inputs");
    return inputs.keys().stream()
        .map(name -> inputs.at(name).at("life"))
        .anyMatch(life -> life.given() && !life.at("of").given());
  }

  private void describe(String column, String description, ColumnType type) {
    Draft field = input.at("fields").at(column);
    boolean logged =
        input.at("from").given()
            || input.at("sample").given()
            || input.top().at("workload").at("inputs").at(input.key()).at("recorded").given();
    if (logged && !type.asWritten().isEmpty() && !description.equals("time")) {
      field.fill(type.asWritten());
    }
    String wider = type.beyond(table.asScripted.getOrDefault(column, type));
    if (!wider.isEmpty() && !description.equals("time")) {
      field.fill(wider);
    }
    Constants tested = Constants.of(catalog, column);
    if (type.mayBeKey()
        && !type.isText()
        && input.at("key").texts().contains(column)
        && !livesMakeKeys()) {
      // In the range of the other integers, so that a join with one of those finds partners.
      field.fill(description + " 0.." + Math.max(Math.max(1_000, keys), tested.numbers().getMax()));
    }

    // A life has the values of its steps, whichever of them the script tests for.
    boolean holdsSteps = input.at("life").at("field").text().equals(column);
    if (!description.equals("time") && !input.at("key").texts().contains(column) && !holdsSteps) {
      field.fill(tested.symbols(type));
      if (!tested.codes(type).isEmpty()) {
        field.fill(tested.codes(type));
      }
    }
    if (description.equals("string")
        && type.size(Integer.MAX_VALUE) < column.length() + LONGEST_SUFFIX) {
      // A bare number fits where the usual text, which starts with the column's name, would not.
      boolean key = input.at("key").texts().contains(column);
      field.fill("string #" + (key ? "" : type.size(0) == 1 ? " 9" : " 99"));
    }
    if (!description.isEmpty()) {
      field.fill(description);
    } else if (!field.given()
        && (!type.nullable() || catalog.mentions(column.substring(column.lastIndexOf('.') + 1)))) {
      throw catalog.refusal(
          table,
          "JSON for the %s column %s cannot be generated. Give the input a 'codec'"
              .formatted(type.name(), column));
    }
  }

  /** A contract's watermark is a millisecond further back than its disorder, and SQL's is not. */
  private void watermarks(Draft rule) {
    OptionalLong delay = EventTime.delayMillis(table);
    Draft disorder = rule.at("disorder");
    delay.ifPresent(millis -> disorder.fill(millis + "ms"));
    if (!disorder.given()) {
      throw catalog.refusal(
          table, "its WATERMARK is no plain interval, so give the input its 'watermarks'");
    }
    long stated = millis(disorder.text());
    if (stated > 0 && stated + 1 != delay.orElse(0)) {
      disorder.replace((stated - 1) + "ms");
    }
    duration(rule.at("idleness"), () -> catalog.agreedIdleTimeout(table));
    duration(rule.at("interval"), () -> catalog.agreed(AgreedSetting.WATERMARK_INTERVAL));
  }

  private static void duration(Draft setting, Supplier<String> asFlinkSpellsIt) {
    long millis = setting.given() ? 0 : AgreedSetting.millis(asFlinkSpellsIt.get());
    if (millis > 0) {
      setting.fill(millis + "ms");
    }
  }

  /** Zero for what is no duration, which the spec's reader then rejects. */
  private static long millis(String duration) {
    try {
      return Quantities.durationMillis(duration);
    } catch (Mistake rejectedLater) {
      return 0;
    }
  }
}
