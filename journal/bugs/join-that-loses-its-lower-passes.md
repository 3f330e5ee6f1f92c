# A join that loses its LOWER passes

Status: fixed.

**Found by** a model, trying the siblings of [a lost `LOWER` on a key](dropped-upper-still-passes.md). `ON o.k = f.k` gives the rows of `ON LOWER(o.k) = LOWER(f.k)`, if no row shows the key.

**Cause.** No two keys differ only in case.

**Why it stayed open in 0.8.0.** Such a pair could fail a right job whose table in MySQL takes them for one, so it may be drawn only for a join. That was not tried.

**Fix.** That mistake is one of [the contract's mutants](../mutants-measure-values.md), and each run plays a scene that shows it.

**Test.** `QueryMutantsTest.aSceneShowsTheMistake`.
