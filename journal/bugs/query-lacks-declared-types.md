# A query did not know a script's types

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** Scripts failed their own query on `CAST(a / b * q AS DECIMAL(18, 2))`, on a quotient of `DECIMAL(38, 18)`, on `FLOAT` arithmetic, and on a `TIMESTAMP(0)` cast to text.

**Cause.** Flink's digits depend on the declared types. A query had 19-digit decimals, doubles and `TIMESTAMP(3)` for all of them. The test against Flink gave both engines the same types, so it could not see that.

**Fix.** A script's query carries [the declared types](../a-query-knows-its-tables.md).

**Cost.** Without a `tolerance`, a sum of `FLOAT` is now refused by name.

**Test.** `OwnQueryIT.drawnArithmeticOnDrawnTypesHasFlinksDigits`, on each hosted Flink.
