# Under stages, a zombie's stale upsert passed

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. A running position ended with an older value, and the trial passed. Under
`contract.model` it failed.

**Cause.** A rolled-back last row counted as older only if it had fewer events, and every single record has one.

**Fix.** Such a row stands only if it agrees with the key's newest record, or can stem from events that the replay left out. If
the surviving history had a record of its lineage, or left nothing out, it is wrong. Counts are compared only among the totals of
one window. Under `contract.model`, a zombie that puts an older row back now fails even if some event was late.

**Test.** `ModelStageTest.aZombieMayOnlyRepeatAKeysLastRow`, and `ContractsAgreeTest` with `ZOMBIE_WRITES_AN_OLDER_TOTAL`.

**Cost.** An upsert keeps the lineage of each of its records. A zombie's last row of unknown events is inconclusive, unless its
key is one window's.
