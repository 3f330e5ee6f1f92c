import dev.tidemark.junit.TidemarkTest;

class GateTest {
  @TidemarkTest(
      trials = 4,
      set = {"workload.events=3000", "workload.keys=20"})
  void totalsSurviveFaults() {}
}
