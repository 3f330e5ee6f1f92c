# An older version's compatible rows fail

Status: fixed.

**Found by** a model, testing versions and upgrades. The contract's schema had gained a field with a default, or renamed one with an alias. Avro read the old version's rows rightly, and every trial with one failed.

**Cause.** The schemas were found compatible, and the row was then read by the writer's alone.

**Fix.** Rows are [resolved by Avro](unreadable-output-schema-passes.md), under formulas and as whole rows.

**Cost.** A field that the contract's schema lacks is dropped, as it is for a consumer. It used to fail, so no version could remove a field.

**Test.** `OutputSchemasTest.anOlderVersionsRowGetsDefaultsAndNewNames_andLosesWhatWasRemoved`.
