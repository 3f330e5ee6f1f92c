# A roll-up with no fields, or by the clock, counted a total twice

Status: fixed.

**Found by** a model, reading what earlier fixes had left. An update that went to another window or key than its old total, or that a filter dropped, passed.

**Cause.** [That rule](roll-up-counts-superseded-total.md) was switched on with the table of newest totals, which only formulas need, and was off in processing time.

**Fix.** It holds for every window whose records can be updated, unless it says `updates: add`.

**Cost.** In processing time, one row that spills for each earlier window, until the end.

**What no trial can decide.** With no formula, a function that adds both totals within one window looks like one that counts updates on purpose. Its values are listed as not checked.

**Test.** `RollUpTest`, in three forms.
