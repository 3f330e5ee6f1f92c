# A small worker's lack of memory was saved for a trial that ran to its end

Status: fixed in 0.6.0.

Found by a model, testing the cluster's core. Beside a sound worker, one with 32 MiB had every seed saved as `exhausted`.

**Cause.** The quorum counted witnesses whatever they had seen, and saved the last one's result.

**Fix.** A witness backs only its own ending, and a result is not saved if most who saw that ending give another cause. Once every worker has tried, a smaller one's other ending is passed over. One that fell short of an end that another reached gets a strike.

**Test.** `SickWorkersTest.aSmallWorkersEndingIsNeverTheOneSaved`. The finder's script passes.

**Cost.** Equal workers that keep seeing different endings now save nothing, and the run ends after five minutes with the reason.
