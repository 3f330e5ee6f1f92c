# A join that loses its LOWER passes

Status: open.

**Found by** a model, trying the siblings of [a lost `LOWER` on a key](dropped-upper-still-passes.md). `ON o.k = f.k` gives the rows of `ON LOWER(o.k) = LOWER(f.k)`, if no row shows the key.

**Cause.** No two keys differ only in case.

**Why it is open.** Such a pair could fail a right job whose table in MySQL takes them for one, so it may be drawn only for a join. That was not tried.

**Test.** `ConditionsTest.noTwoKeysOfAJoinDifferOnlyInCase`.
