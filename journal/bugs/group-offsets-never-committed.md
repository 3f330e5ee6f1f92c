# No source committed its offsets, so Flink's own way to migrate failed

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** A stop with a savepoint, and a new source that starts from `committedOffsets`, failed with `duplicate` in every trial that upgraded. It is right on Flink and Kafka.

**Cause.** The reader committed only under `enable.auto.commit`. We had reasoned that a checkpoint makes the group's offsets irrelevant, which holds only while the uid stays.

**Fix.** The reader commits a checkpoint's positions when its notice comes, unless the job turns that off. `pipeline.from-savepoint` had replaced the starting offsets outright, which would have failed the same move. It now applies only to a start with no checkpoint.

**Test.** `SourceMovesIT`, with both connectors, and with commits on and off. `OffsetsFidelityIT` runs such moves on a real broker and MiniCluster. Three of them fail if a checkpoint commits nothing.

**What is left.** The search also upgrades from a last checkpoint whose notice never came. That move then fails, as it would in production, and the manual says how to test the savepoint alone. A commit that the broker refuses is not simulated.
