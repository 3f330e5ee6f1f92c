# Under stages, any rolled-back row passed in an at-least-once output

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. A sink wrote a row for an account that nobody has whenever it was cancelled, and passed.

**Cause.** Only exactly-once outputs looked at rolled-back rows.

**Fix.** The steps are kept, with those that each restart undid. If a history has left a row that no surviving record explains, it
is played again through new rules, and must give that row. This is exact for joins, models and roll-ups alike, which the window's
three tests could not have been. A zombie's steps are not seen, so its row is wrong only if it shows a key that no event has.
Verdicts list that.

**Test.** `ContractsAgreeTest`, with `INVENT_ROLLED_BACK`, `CHANGE_ROLLED_BACK` and `ZOMBIE_INVENTS`.

**Cost.** With an output that is not exactly-once, 72 bytes for each step, on disk past the budget, and up to one more pass over
them for each restart. I did not time it.
