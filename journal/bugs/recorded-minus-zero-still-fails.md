# A recorded -0.0 still failed a right script, in a key or behind an alias

Status: fixed.

**Found by** a model, testing [the first fix](recorded-json-misread.md). `COUNT(DISTINCT d)` failed its own text as the query, and so did a cast to a text of `d AS e`.

**Cause.** A true value holds -0.0 as 0, and Flink tells the two apart in a key. The file was refused only if a cast had the field's own name.

**Fix.** It is also refused, with its line, for a field in `DISTINCT`, `GROUP BY` or `PARTITION BY`, and plain aliases are followed. Refusing every -0.0 was dropped, since Python prints one for each small loss that it rounds.

**That left** a join on such a field, and a text of a value that is computed from it. Each further pattern over the query's text would have been another guess.

**Second fix, in 0.9.0.** The patterns are gone. Under a query, a recorded -0.0 is held as the negative double nearest to zero, and the query gets -0.0 for it. Under formulas it is 0, and the file is refused only if the field is a key.
A recording that really holds -4.9e-324 is thus read as -0.0.

**Test.** `UsedFieldsTest.aQuerySeesAZerosSignAndAFormulaDoesNot`, and `SqlInputsIT.aQuerySeesTheSignOfARecordedZero`.
