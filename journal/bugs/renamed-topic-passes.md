# An upgrade that renamed a source's topic passed

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** With both topics bound to one input, and one uid, 19 of 20 trials passed.

**Cause.** The restored splits went on under the old name, and the new topic was never found.

**Fix.** Offsets belong to a topic. A restored split whose topic the source no longer subscribes to gives way to the new topic's, from its first record, as Flink reads a partition that is new. The trial fails with `duplicate`.

**Test.** `SourceMovesIT`, which also keeps the offsets of a topic that a new pattern still matches. `OffsetsFidelityIT` has the rename on a real broker, and fails without the fix.

**What is left.** A `KafkaSource` also goes on with the old topic, which only adds further duplicates, and is not simulated. A trial takes both topics to hold the whole input. If producers move, and the new topic starts empty, the job is right and the spec must give the two topics two inputs. A source that is bound by name, and goes from a pattern to a named topic, is taken for renamed. `OffsetsFidelityIT` shows on a real cluster that the new topic is read from its start.
