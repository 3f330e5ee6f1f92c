# A column that only some rows had passed

Status: fixed.

**Found by** a model, reading [the fix for nulls](null-value-passes.md). A serializer that leaves nulls out hid the very mistake that it found.

**Cause.** An output with no `fields` need not have a copied column, and each row was asked alone.

**Fix.** `RowShapes` fails rows that lack a value, if other rows have it and all of their columns too. It spares what made us drop this before: rows with other columns in its place, a union, and a job of several releases.
It also spares a zero, `false` and an empty text, which some serializers leave out.

**Cost.** A job that means to write a column only at times must list its `fields`.

**Test.** `CopiedColumnsTest`.
