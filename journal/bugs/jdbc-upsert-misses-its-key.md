# A right upsert broke its own key, if that had equal nulls or a rounded time

Status: fixed in 0.6.0.

**Found by** a model, testing the JDBC sinks against PostgreSQL 15.

**How it showed.** With `UNIQUE NULLS NOT DISTINCT`, or a `timestamp(0)` in the key, the second write of a row was a duplicate key, and 8 of 8 trials crash-looped. `timestamptz(3)` was a syntax error.

**Cause.** `ON CONFLICT` runs as a `MERGE`, which looked for the row in another way than the index does: with `=`, and before the time was rounded.

**Fix.** It compares as the index does, and rounds as the column does. Such a key's nulls take locks too. `timestamptz(n)` is respelled.

**Test.** `PostgresBindingFidelityTest.anUpsertMeetsTheRowThatItsIndexWould`, with nine keys, against PostgreSQL 15. Four failed before the fix. The locks have no test.

**Cost.** None.
