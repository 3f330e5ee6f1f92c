# A run of under seven trials from a chosen seed can pass with no rescale or outage

Status: mended in 0.9.0. A run whose chosen seeds are not sure to plan both takes one more seed that does. `FaultSearchTest.everyRunPlansARescaleAndAnOutage` shows it. See [the decision](../the-spec-says-it.md). What follows describes 0.8.0.

Found by a model, [giving rescales their turn](short-run-has-no-rescale.md). A job that only such a fault breaks passes those few trials. The result lists the fault as not checked.

**Cause.** Each four seeds from a multiple of four have both faults. A verdict depends on its seed alone, and not on how many others the run has.

**What is mended.** A run that names no seed starts at a multiple of 16. Each of those but 0 now plans a rescale and an outage, so even one trial has both. Fifteen trials in 16 are unchanged. `FaultSearchTest` shows it.

**Cost.** A model, testing this, found a right script on a recording of 390 s inconclusive in two trials: after the outage, neither had a row before the end. The reason's advice, a longer span, is of no use there. Three trials from seed 1 pass.

**Why it is open.** With `--seed`, or in JUnit, which starts at 0 and has 16 trials by default, a short run can still lack them. Owing both would make most such runs of one to three trials inconclusive, and every run of a job whose calls meet no outage. Giving both to seed 0 changes most of the corpus, and giving them to each seed changes every trial. Neither was tried.

**Until then,** leave out `--seed`, or run at least seven trials.
