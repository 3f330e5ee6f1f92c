# A chain hid the aborted rows of a transactional upsert topic

Status: fixed.

Found by a model, testing recorded inputs and chains. A reader without `read_committed` passed 100 of 100 behind an exactly-once sink, if the writer's contract said `upsert`.

**Cause.** `Link` asked the contract's guarantee whether the topic had transactions, and dropped aborted rows and markers otherwise.

**Fix.** Each batch notes whether its producer sent it in a transaction.

**Dropped.** Keeping every aborted row. A plain producer's lost batch is aborted in the store too, but never reached a broker, so a right reader would fail.

**Cost.** None for a right chain.

**Test.** `LinkTest.theProducerDecidesWhetherAbortedRowsLieInTheTopic`, over all three guarantees and both producers.
