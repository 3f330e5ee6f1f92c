# A model on a union was told that each record came from the first stream

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. The job that subtracted sells failed, and the one that added them passed.

**Cause.** `StageModel` passed the first name in `from` with every record.

**Fix.** The inlet keeps each record's place in the union, and the model's history keeps it for its replay. If one record comes by
two branches, a later disagreement is inconclusive, since it is unknown which came first.

**Test.** `ModelStageTest.theJobMustHaveItsKeyAndTellItsStreamsApart`.

**Cost.** None.

## A guess hid a wrong row of an earlier stage

`GraphAgreesWithNaiveJobTest` changed one value in a join. A deduplication behind the join then let the record pass, so the oracle awaited a duplicate at a model stage beside another record of the same events, and had to guess between them. A guess silenced every later finding, and rows are judged after steps. So the join's wrong row went unreported, and the verdict named the deduplication. The first suspect was the ledger's pairing of rows, which was right.

The oracle now notes the stage of each guess. A row with wrong values is reported unless its records passed such a stage, or the oracle has given up. A guess still silences all other findings.
