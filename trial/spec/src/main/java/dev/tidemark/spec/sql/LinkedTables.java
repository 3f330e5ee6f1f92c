package dev.tidemark.spec.sql;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** One script's sink, and the source by which another reads it in a chain. */
public final class LinkedTables {
  private static final String TOPIC = "topic";
  private static final String KEY_FORMAT = "key.format";

  /**
   * One of the two.
   *
   * @param isMeant whether a topic stands for the linked input or output
   */
  public record End(Script script, Predicate<String> isMeant) {
    private Optional<Table> among(Function<Catalog, List<Table>> tables) {
      Catalog catalog = new Catalog(script, Map.of(), AgreedTables.NONE);
      Optional<Table> meant =
          tables.apply(catalog).stream()
              .filter(table -> isMeant.test(option(table, TOPIC)))
              .findFirst();
      return meant.filter(catalog.usedWithHints()::contains);
    }
  }

  private LinkedTables() {}

  /** What keeps the reader from getting the writer's rows, as the rest of a sentence about them. */
  public static Optional<String> objection(End writer, End reader) {
    return writer
        .among(Catalog::sinks)
        .flatMap(sink -> reader.among(Catalog::sources).flatMap(source -> objection(sink, source)));
  }

  private static Optional<String> objection(Table sink, Table source) {
    if (!option(sink, TOPIC).equals(option(source, TOPIC))) {
      return Optional.of(
          "goes to the topic %s, and this input reads %s. If one mirrors the other, name it by a variable of pipeline.environment"
              .formatted(option(sink, TOPIC), option(source, TOPIC)));
    }
    boolean readsItsKeys =
        (source.keyIsApart() || source.connector().equals("upsert-kafka"))
            && sink.options.containsKey(KEY_FORMAT)
            && !Collections.disjoint(Keys.declared(sink), Keys.declared(source));
    return readsItsKeys && !option(sink, KEY_FORMAT).equals(option(source, KEY_FORMAT))
        ? Optional.of(
            "has keys in %s, and this input reads them as %s"
                .formatted(option(sink, KEY_FORMAT), option(source, KEY_FORMAT)))
        : Optional.empty();
  }

  private static String option(Table table, String key) {
    return table.options.getOrDefault(key, "");
  }
}
