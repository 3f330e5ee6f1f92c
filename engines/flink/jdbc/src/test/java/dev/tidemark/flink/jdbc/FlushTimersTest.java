package dev.tidemark.flink.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.contract.Contract.Basis;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.flink.connector.jdbc.JdbcExecutionOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FlushTimersTest {
  private static final int LONG = FlushTimers.SINGLE_RECORDS + 1;

  @ParameterizedTest
  @EnumSource
  void halfOfTheSeedsFlushEachRecordOfAShortExecution(Basis basis) {
    assertThat(seedsThatFlushEach(basis, FlushTimers.SINGLE_RECORDS, false)).hasSize(8);
  }

  @ParameterizedTest
  @EnumSource(names = {"MODEL", "FAULT_FREE"})
  void oneInSixteenGoesOnInALongOne_unlessTheJobDeletes(Basis basis) {
    assertThat(seedsThatFlushEach(basis, LONG, false)).hasSize(1);
    assertThat(seedsThatFlushEach(basis, LONG, true)).hasSize(8);
  }

  @ParameterizedTest
  @EnumSource(names = {"WINDOW", "STAGES"})
  void allGoOnUnderAContractThatFollowsLineage(Basis basis) {
    assertThat(seedsThatFlushEach(basis, LONG, false)).hasSize(8);
  }

  @Test
  void optionsThatWereNeverReplacedKeepTheirTimer() {
    FlushTimers timers = new FlushTimers(0, Basis.MODEL);
    JdbcExecutionOptions own = new JdbcExecutionOptions();
    LongStream.range(0, LONG).forEach(record -> timers.beforeRecord(own, false));

    assertThat(own).usingRecursiveComparison().isEqualTo(new JdbcExecutionOptions());
  }

  /** Of sixteen. The others must have the job's own size, and no timer. */
  private static List<Long> seedsThatFlushEach(Basis basis, int records, boolean deletes) {
    return LongStream.range(0, 16)
        .filter(
            seed -> {
              FlushTimers timers = new FlushTimers(seed, basis);
              JdbcExecutionOptions options = new JdbcExecutionOptions();
              // Two sinks may share their options.
              timers.replaceIn(options);
              timers.replaceIn(options);
              LongStream.range(0, records).forEach(record -> timers.beforeRecord(options, deletes));
              if (options.batchSize != 1) {
                assertThat(options.batchSize).isEqualTo(500);
                assertThat(options.batchIntervalMs).isZero();
              }
              return options.batchSize == 1;
            })
        .boxed()
        .toList();
  }
}
