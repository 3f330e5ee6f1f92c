# A join under `stages` counted as proved though no record found a partner

Status: fixed.

Found by a model, reading the code. If unmatched records go on, their output gets rows, and nothing of a partner is ever compared.

**Cause.** Only a query's joins were targets. A stage's keys were drawn to match where they could be, but nothing looked whether they had.

**Fix.** The oracle notes whether it has made a pair at each join. A run with none is inconclusive, and says to describe the keys alike.

**Test.** `SideInputsTest.aJoinIsTestedOnlyOnceARecordHasHadAPartner`.
