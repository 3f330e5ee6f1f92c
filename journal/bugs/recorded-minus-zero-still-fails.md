# A recorded -0.0 still failed a right script, in a key or behind an alias

Status: fixed.

**Found by** a model, testing [the first fix](recorded-json-misread.md). `COUNT(DISTINCT d)` failed its own text as the query, and so did a cast to a text of `d AS e`.

**Cause.** A true value holds -0.0 as 0, and Flink tells the two apart in a key. The file was refused only if a cast had the field's own name.

**Fix.** It is also refused, with its line, for a field in `DISTINCT`, `GROUP BY` or `PARTITION BY`, and plain aliases are followed. Refusing every -0.0 was dropped, since Python prints one for each small loss that it rounds.

**Left.** By the code, a join on such a field, or a text of a value that is computed from it in a subquery, can still fail.

**Test.** `UsedFieldsTest.aZerosSignShowsInATextAndInAKey`.
