# A Java record inside another type, or in state, passed for Flink 1.18

Status: fixed.

Found by a model, testing the known differences. A stream of records was inconclusive for 1.18.1 (FLINK-32380), but a stream of `Tuple2<String, Order>` passed. Only the top class of each stream was looked at.

**The fix.** `JavaRecords` walks the serializers that Flink made, so it needs no list of the kinds of type that hold others. The graph gives those of streams, side outputs and keys. It does not show state, so a trial notes each keyed state as the job opens it, and operator and broadcast state at a snapshot. State that a trial never opens does not count in that trial. Trials look only if the deployed release differs on this bug.

The table's other features look at operators, watermark strategies and the plan. None looks at the class of a stream, so none has this hole.

**Tests.** `HiddenCausesIT`.
