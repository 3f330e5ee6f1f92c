# One old timestamp drew every fault away from a recording

Status: fixed.

Found by a model, testing recorded inputs and chains. One Kafka timestamp among 8,000 was 30 days old. Two planted bugs of `flink-risk`, which fail half and nine tenths of the trials without it, then passed 100 of 100.

**Cause.** The trial began at the least stamp, though that record was played in the middle. Checkpoints and faults were spread over the 30 days, and all traffic came after the last but one.

**Fix.** A stamp that the offsets contradict moves nothing. A silence that they do not contradict is played, and checkpoints and faults follow the records.
[The design](../recorded-arrivals.md) has the options.

**Siblings.** An old stamp on a partition's first record, a future one on its last, two dumps a month apart, and a dump that was written within a second all left the faults without records.

**Cost.** A seed of such a recording is another trial than before.

**Test.** `ArrivalsTest.strayStampsMoveNoOtherRecord` and `equalPartsOfAPlanHaveEqualSharesOfTheRecords`, and `LogsIT.faultsStrikeAmongTheRecordsThoughOneIsAMonthOlder`.
