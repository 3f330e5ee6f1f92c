# Offsets crossed from `FlinkKafkaConsumer` to `KafkaSource`

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** An upgrade that changed the connector under one uid passed 20 of 20. On Flink and Kafka, 160 cents were paid and 200 committed.

**Cause.** One stand-in serves both connectors, so both kept their offsets in one state. The real ones have states of different names.

**Fix.** A saved split names its connector. A `KafkaSource` that restores another's goes to its starting offsets. A consumer goes to the first record, as a restored one does for partitions that its state lacks. All other sources count as a third kind.

**Test.** `SourceMovesIT`, and `OffsetsFidelityIT` against a real broker and MiniCluster, two of whose cases fail if a split does not name its connector. The case that first showed it now fails in 10 of 20 trials.

**Not done.** The consumer's side follows Flink's source, and was not run on a cluster. A change between two other connectors keeps the offsets, since neither runs. A saved split is a few bytes longer, and lives only within a trial.
