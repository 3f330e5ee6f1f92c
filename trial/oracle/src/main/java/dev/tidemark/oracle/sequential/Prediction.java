package dev.tidemark.oracle.sequential;

import dev.tidemark.oracle.rows.Difference;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One run of the model, held against what the job committed. */
final class Prediction {
  /** The races that went the other way than if the watermark had simply been kept. */
  final Set<Race> reversed;

  final List<Race> races;

  /** By output. */
  final List<Difference> differences;

  private final Long2IntMap offencesByRow = new Long2IntOpenHashMap();

  private final @Nullable ModelRows rows;

  Prediction(
      Set<Race> reversed,
      List<Race> races,
      @Nullable ModelRows rows,
      List<Difference> differences) {
    this.rows = rows;
    this.reversed = reversed;
    this.races = races;
    this.differences = differences;
    for (int output = 0; output < differences.size(); output++) {
      long salt = output;
      differences
          .get(output)
          .offences()
          .forEach(row -> offencesByRow.mergeInt(row + salt, 1, Integer::sum));
    }
  }

  /** Only a prediction of the surviving history has them. */
  ModelRows rows() {
    return Objects.requireNonNull(rows);
  }

  int offences() {
    return offencesByRow.values().intStream().sum();
  }

  String example() {
    return differences.stream()
        .filter(Difference::breaksGuarantee)
        .findFirst()
        .orElseThrow()
        .example();
  }

  /** Whether some row is less wrong here, whatever else is more so. */
  boolean mendsSomeOf(Prediction other) {
    return other.offencesByRow.long2IntEntrySet().stream()
        .anyMatch(row -> offencesByRow.get(row.getLongKey()) < row.getIntValue());
  }
}
