# A job that named a partition above 6 failed

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** A sink for a topic of 12 partitions ended in `crash-loop` in 20 of 20 trials, and no spec could mend it.

**Cause.** The simulated topic's count of 7 was held against the job.

**Fix.** A partition that the job names is granted, and the verdict shows that as assumed, as it does the broker's other limits. A missing partition stops a real job in plain sight, so it needs no key in the spec. Under `assume.single-partition-outputs` the count is stated, and still enforced.

**Test.** `OutputPlacesIT.aPartitionThatTheJobNamesIsTakenToExist`. `BrokerFidelityIT` compares keys' partitions, and one that is missing, with a real broker, and fails if no partition is granted.

**Cost.** A partitioner that is off by one no longer fails. It gets that line under `assumed`.
