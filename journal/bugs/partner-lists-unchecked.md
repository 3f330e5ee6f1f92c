# Under formulas, a job that swaps two lists of a join's partner passes

Status: fixed in 0.6.0.

**Found by** a model, mending [the swap of two lists](swapped-lists-pass.md).

**Cause.** A formula could copy an array, map or `bytes` only from the one event that its row stands for. `partner.tags` was refused, so
the row's field had to be `ignored`.

**Fix.** Both oracles already knew the partner's id, so each copied field now says which event it is from. Under `stages`, `SingleEvents`
follows the events of a record through unions and joins, by the prefix of their fields. A schema's list with no formula is the partner's
of that name if the record has none. Under `window`, a wrong one blames the join. No formula can give a missing partner's list a default,
and a schema may allow no null, so it may be null or empty.

**Test.** `PartnerCopiesIT` has a Flink job with an as-of and an interval join, under `window` and under `stages`. The copy passes, and a
swap of two lists, maps or `bytes` fails. `PartnerContentsTest` has two joins in a row and missing partners. It replaces the test which
showed that `partner.a` was refused.

**Wrong guess.** That the check by columns of longs stood in the way. It only accepts rows early, so such an output goes without it.

**Cost.** That output is checked row by row, and each comparison writes the partner's record again. Under `stages`, a job that changes a
partner's list and keeps its name must now say `ignored`.
