# A source of two topics left a reader with no partition, and passed

Status: fixed in 0.6.0.

**Found.** By a model, testing the connectors. Two topics of two partitions, on four readers with no idleness, passed. On Flink one reader got
nothing, and no row was written.

**Cause.** The check compared readers with the sum of the partitions. Kafka deals each topic from a start that its name decides.

**Fix.** The check deals the partitions by the same function as the trial, with the job's own topic names, and refuses if a reader is left over.

**Test.** `NeverWritesIT.readersAreDealtPartitionsByTheirTopicsNames`.

**What else.** A test spec whose topics have other names than production's is dealt otherwise than production. The run on real Flink was the finder's,
and was not repeated.

**Cost.** None.
