# Under formulas, a job that swaps two lists of a join's partner passes

Status: open.

**Found by** a model, mending [the swap of two lists](bug-swapped-lists-pass.md). No job was run.

**Cause.** A formula can copy an array, map or `bytes` only from the one event that its row stands for. `partner.tags` is refused, and so
is such a field behind a window or a stage's model. The row's field must be `ignored`, and the report lists it as not checked.

**What was tried.** The event's id now goes through the stages, and a join passes on its partner's too, but no formula reads that one.
A `window` with a `join` checks many rows at once, by columns of longs, which have no room for contents. No code was written for either.

**Test.** `LateContentsTest.noFormulaCanNameAPartnersList`, marked as expected to fail.

**Until then,** state the join as a query or as the contract's model. Both see those fields of every input.
