# A query's `SELECT *` had its columns in another order

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** A right script that united two tables with `SELECT *` failed its own query, which added up account numbers.

**Cause.** A query's table had the order of the input's fields, where shared keys and the event time come last. A table with no time also had the extra column `event_time`.

**Fix.** The table has the DDL's order, which comes with [the declared types](../a-query-knows-its-tables.md). It has `event_time` only if the query or a watermark needs it, and a computed event time stands in its own place.

**Cost.** None.

**Test.** `OwnQueryIT.columnsMeanWhatTheDdlSays`, the rows with `*`.
