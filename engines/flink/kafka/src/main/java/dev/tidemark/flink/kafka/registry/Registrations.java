package dev.tidemark.flink.kafka.registry;

import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assumption;
import dev.tidemark.workload.RecordEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The schemas that the job has registered. By default a real registry refuses one that cannot read
 * what the subject's last has written. Its level is its owner's choice, which no trial can know.
 */
final class Registrations {
  private static final String SETTING = "schema.compatibility.level";

  /**
   * @param consumer the version of the job, counted from its oldest
   */
  private record Registered(String subject, int id, int consumer) {}

  private final Set<Registered> all = new LinkedHashSet<>();
  private final RecordEncoder schemas;

  Registrations(RecordEncoder schemas) {
    this.schemas = schemas;
  }

  void add(String subject, int id, int consumer) {
    all.add(new Registered(subject, id, consumer));
  }

  void report(Map<String, Integer> contracted, int newestConsumer, Hazards hazards) {
    for (Registered newer : all) {
      if (all.stream().anyMatch(older -> refuses(older, newer))
          || (newer.consumer == newestConsumer && breaks(contracted.get(newer.subject), newer))) {
        hazards.notModelled(
            Assumption.SETTINGS,
            SETTING,
            "The job registers a schema under \"%s\" that cannot read what its earlier one wrote. A registry refuses that, and so stops the job, unless its %s is FORWARD or NONE. Give new fields a default."
                .formatted(newer.subject, SETTING));
      }
    }
  }

  /** A trial may begin with a later version, so the order of the calls says nothing. */
  private boolean refuses(Registered older, Registered newer) {
    return older.subject.equals(newer.subject)
        && older.id != newer.id
        && (older.consumer == newer.consumer - 1
            ? !all.contains(new Registered(newer.subject, newer.id, older.consumer))
            : older.consumer == newer.consumer && !schemas.reads(older.id, newer.id))
        && !schemas.reads(newer.id, older.id);
  }

  /**
   * A contract's record of another name only describes the rows, as for a schema that SQL makes.
   */
  private boolean breaks(@Nullable Integer contracted, Registered newer) {
    return contracted != null
        && nameOf(contracted).equals(nameOf(newer.id))
        && !schemas.reads(newer.id, contracted);
  }

  private String nameOf(int id) {
    try {
      return RegistryApi.JSON.readTree(schemas.schema(id).orElseThrow()).path("name").asText();
    } catch (IOException e) {
      throw new UncheckedIOException("A registered schema is no JSON.", e);
    }
  }
}
