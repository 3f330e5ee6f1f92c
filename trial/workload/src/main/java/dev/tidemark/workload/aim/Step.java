package dev.tidemark.workload.aim;

import dev.tidemark.spec.expression.Program;
import dev.tidemark.spec.expression.Value;
import dev.tidemark.spec.fields.Cell;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.spec.stages.StageCode;
import dev.tidemark.spec.stages.WindowProjection;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes one stream of records, which are arrays of values. It names others by their number. */
@SuppressWarnings("ArrayRecordComponent") // They are compared by isLike.
sealed interface Step {
  /** The streams that it reads. */
  default List<Integer> reads() {
    return List.of();
  }

  /** True only if another makes the same of the same records. */
  default boolean isLike(Step other) {
    return equals(other);
  }

  /** A step that reads one stream. */
  sealed interface OfOne extends Step {
    int from();

    @Override
    default List<Integer> reads() {
      return List.of(from());
    }
  }

  /** An input's events. */
  record Source(int input, int width) implements Step {}

  /** Records that only a job or a model can tell. */
  record Unknown(int width, @Nullable Modelling modelling) implements Step {
    @Override
    public boolean isLike(Step other) {
      return other instanceof Unknown that
          && width == that.width
          && (modelling == null || that.modelling == null
              ? Objects.equals(modelling, that.modelling)
              : modelling.isLike(that.modelling));
    }
  }

  /** A stage with a model, and the step that it reads. Only an {@link Evaluation} runs it. */
  record Modelling(StageCode stage, int incoming) {
    boolean isLike(Modelling other) {
      return incoming == other.incoming
          && stage.incoming().equals(other.stage.incoming())
          && Objects.equals(stage.stage().model(), other.stage.stage().model())
          && Arrays.equals(stage.key(), other.stage.key());
    }
  }

  record Union(List<Integer> reads) implements Step {}

  /**
   * Formulas and a filter. Its records have the carried values, and then the results.
   *
   * @param place where the spec has them
   * @param loads the registers to fill, by their place in a record
   * @param filter a register, or -1
   */
  record Compute(
      int from,
      String place,
      Program program,
      Map<Integer, Value> loads,
      int[] carried,
      int[] results,
      int filter)
      implements OfOne {
    @Override
    public boolean isLike(Step other) {
      return other instanceof Compute that
          && from == that.from
          && program.isLike(that.program)
          && loads.equals(that.loads)
          && Arrays.equals(carried, that.carried)
          && Arrays.equals(results, that.results)
          && filter == that.filter;
    }
  }

  /** What the job is held to: an output's rows, or what a model is given. */
  record Sink(int from, @Nullable String output, List<Cell> cells) implements OfOne {
    /** One whose records are no output's rows. */
    Sink(int from) {
      this(from, null, List.of());
    }

    @Override
    public boolean isLike(Step other) {
      return other instanceof Sink that
          && from == that.from
          && Objects.equals(output, that.output)
          && readings().equals(that.readings());
    }

    private List<List<Object>> readings() {
      return cells.stream().map(cell -> List.<Object>of(cell.value().type(), cell.use())).toList();
    }
  }

  /** The first record of each key, or all the others. */
  record Distinct(int from, int[] key, boolean repeats) implements OfOne {
    @Override
    public boolean isLike(Step other) {
      return other instanceof Distinct that
          && from == that.from
          && Arrays.equals(key, that.key)
          && repeats == that.repeats;
    }
  }

  /** The records that were sent so long after their time. */
  record Late(int from, long byMillis) implements OfOne {}

  /**
   * It reads a key's fields and a term for each fold. Its records have that key, the window's
   * start, end and last millisecond, its count, its totals, and its end less its size.
   *
   * @param frameRows 0, unless it is one of a {@link QuerySketch#frames}
   */
  record Window(
      int from, int keyWidth, List<WindowProjection.Fold> folds, Stage.Window shape, int frameRows)
      implements OfOne {}

  /** Its records have their own values, and then their partner's. */
  record Join(
      int from, int[] key, int with, int[] partnerKey, int partnerWidth, Stage.Join rule, Keep keep)
      implements Step {
    @Override
    public List<Integer> reads() {
      return List.of(from, with);
    }

    @Override
    public boolean isLike(Step other) {
      return other instanceof Join that
          && reads().equals(that.reads())
          && Arrays.equals(key, that.key)
          && Arrays.equals(partnerKey, that.partnerKey)
          && partnerWidth == that.partnerWidth
          && rule.equals(that.rule)
          && keep == that.keep;
    }
  }

  /** Which of a join's records go on. */
  enum Keep {
    ALL,
    MATCHED,
    UNMATCHED
  }
}
