# A query's `ROW` became the address of an array

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** A right script that wrote a `ROW` was inconclusive over ties that it did not have. One that wrote an `ARRAY` of dates failed.

**Cause.** Only the top level of a column was converted from the engine's own form.

**Fix.** Arrays and maps are converted item by item. A `ROW` is refused, with the cure of flat names: a query's `ROW` has no names for its fields.

**Cost.** None.

**Test.** `OwnQueryIT.aRowIsRefusedWithItsCure` and `columnsMeanWhatTheDdlSays`.
