# A mirror that writes in batches fails as a split update

Status: fixed.

**Found by** a model, looking for regressions. A batch held a delete and a later insert of one key. The rule took all that one call emits for the effect of one record.

**Fix.** No single record has cause to write one row twice running. A call that does shows both that the job batches, and that it writes an update as one record. The rule then leaves that output alone.
A job that batches and splits its updates never does so, and still fails.

**Dropped.** Counting what each keyed operator takes and emits would miss a batch in an operator with no key, and mistake a window for one.

**Cost.** A job that batches, and splits only some updates, [passed](batch-with-some-split-updates-passes.md) under `compare` or a query. A model predicts each delete.

**Test.** `MadeOrderTest.aBatchMayDeleteARowAndBringItBack_unlessThatIsHowItUpdates`.
