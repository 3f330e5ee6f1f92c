package dev.tidemark.dist.flink;

import dev.tidemark.dist.flink.TimeRun.Basis;
import dev.tidemark.verdict.FindingKind;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A job writes each key's minutes to a topic, with that key as the record's. */
class KeyOrderIT {
  private static final String CALM = "faults.search=none";
  private static final String PLAIN = "workload.edges=never";
  private static final String DENSE = "workload.span=10m";
  private static final String STUB =
      "pipeline.stubs.lookup=dev.tidemark.dist.flink.jobs.Lookups$Copying";
  private static final String TRUST_STUB = "assume.faithful-stubs=true";

  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void aRebalanceBeforeTheSinkFails_unlessAnyOrderWillDo(Basis basis) throws Exception {
    run(basis, 2, "keyed=rebalanced", CALM, PLAIN)
        .assertFailsWith(FindingKind.OUT_OF_ORDER, "order: any");
    run(basis, 1, "keyed=rebalanced", CALM, PLAIN, "contract.outputs.results.order=any")
        .assertEachTrialPasses();
  }

  @ParameterizedTest
  @EnumSource
  void aKeyByAfterAShuffleDoesNotMendIt(Basis basis) throws Exception {
    run(basis, 2, "keyed=shuffled")
        .assertFailsWith(FindingKind.OUT_OF_ORDER, "the other way round");
  }

  @ParameterizedTest
  @EnumSource(names = {"QUERY", "COMPARE"})
  void anUnorderedLookupFails_andAnOrderedOnePasses(Basis basis) throws Exception {
    run(basis, 1, "keyed=unordered", STUB, TRUST_STUB)
        .assertFailsWith(FindingKind.OUT_OF_ORDER, "than they were emitted");
    run(basis, 1, "keyed=ordered", STUB, TRUST_STUB).assertEachTrialPasses();
  }

  @Test
  void eventsThatOvertakeEachOtherBeforeAStageThatAnswersEachFail() throws Exception {
    run(Basis.COMPARE, 1, "keyed=direct", "copies=yes", "then=latest", DENSE)
        .assertEachTrialPasses();
    run(Basis.COMPARE, 1, "keyed=direct", "copies=yes", "then=latest", "before=rebalanced", DENSE)
        .assertFailsWith(FindingKind.OUT_OF_ORDER, "that caused them were read from 'events'");
  }

  @ParameterizedTest
  @EnumSource(names = {"WINDOW", "QUERY"})
  void aRebalanceBeforeAWindowPasses(Basis basis) throws Exception {
    run(basis, 1, "keyed=direct", "before=rebalanced", "workload.inputs.events.by-key=true", DENSE)
        .assertEachTrialPasses();
  }

  @ParameterizedTest
  @EnumSource(names = {"WINDOW", "STAGES", "MODEL"})
  void oneWayForEachKeyPasses_thoughRowsAreInFlightAtARescale(Basis basis) throws Exception {
    run(
            basis,
            3,
            "keyed=by-key",
            "faults.include=[rescale]",
            "pipeline.configuration.execution.checkpointing.unaligned.enabled=true")
        .assertEachTrialPasses();
  }

  private TimeRun run(Basis basis, int seeds, String... settings) throws Exception {
    // These stages name no field, so the output asks for the order itself.
    String terms = basis == Basis.STAGES ? "order=by-key" : "record-key=key";
    Stream<String> keyed = Stream.of("workload.events=600", "contract.outputs.results." + terms);
    return TimeRun.of(
        folder, basis, seeds, Stream.concat(keyed, Stream.of(settings)).toArray(String[]::new));
  }
}
