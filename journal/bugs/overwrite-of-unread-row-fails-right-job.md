# A repeat with a new `written` time was `lost`, if the output had no formulas

Status: fixed in 0.6.0.

**Found by** a model, testing the fix of [the table's key](jdbc-table-key-unchecked.md), which caused it.

**How it showed.** An idempotent at-least-once sink failed 12 of 12 trials under a drafted contract.

**Cause.** With no fields to compare, `OverwrittenRows` compared the rows' whole text.

**Fix.** It then goes by lineage: a write from the same events, or from one with the same content, is a repeat, and one from others has lost a row. Where rows carry no lineage either, as from a batch, it finds nothing, and the run already says that no value is checked.

**Test.** `OverwrittenRowsIT.ifNoColumnIsRead_lineageTellsARepeatFromAnotherRow`. It fails with the whole text compared again.

**Cost.** None.
