# A job with spare readers and no idleness passed

Status: fixed in 0.6.0.

**Found.** By a model, testing as a user. With one partition, four readers and no `withIdleness`, the job passed if the contract named a timeout. On
Flink it committed no row.

**Cause.** The check at submit took the contract's idleness for the job's, and in a trial a reader with no partition was idle at once.

**Fix.** `SpareReaders` asks the job's strategy, and refuses one of Flink's that has no idleness. A spare reader is idle at once only if the job is
known to have a timeout, or, [until 0.9.0](../faults-that-operators-cause.md), was rescaled. Any other behaves as on a cluster, and [the standstill](starved-assigner-never-fires.md) is found.

**Test.** `NeverWritesIT.aSpareReaderIsRefusedIfOnlyTheContractHasIdleness`.

**What else.** Under `compare` and `model` the job may need no event time, so it is left to the trials there. I thought of letting every spare reader
wait for its real timeout, but a span of two minutes would then write nothing. The run on real Flink was the finder's, and was not repeated.

**Cost.** None.
