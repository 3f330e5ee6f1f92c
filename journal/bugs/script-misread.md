# A script's spec took too little from its DDL, and its query too much

Status: fixed in 0.7.0.

**Found by** a model that wrote scripts of its own, on the day that [scripts became jobs](../sql-scripts.md). No release had it.

**Too little.** A right script failed its own `SELECT`. A query spelled every timestamp in one way, and looked for a key in the record's value.
The sink's table says otherwise with `TIMESTAMP_LTZ`, `ISO-8601`, a `BIGINT` of milliseconds or `EXCEPT_KEY`. A `DATE` reached the query as some time on its day, so it grouped by that.
A query in the form of an `INSERT` also lacked Flink's cast of a number to its column's type.
An output now has `times` and `key-in-value`, which the DDL fills in. A key that cannot be read so is refused.
Comparing times whatever their spelling would have been less code, and would pass a job that changes the spelling under a spec that states it.

Generated strings also outgrew a `VARCHAR(3)`, so that a JDBC sink refused them. They are now bare numbers there. And a query's calendar is UTC's whatever `table.local-time-zone` says.
That is only refused, with a cure for zones of one offset. A query that knows `TIMESTAMP_LTZ` would mend it.

**Too much.** A query could name the script's views and computed columns, to save typing. A commit that broke a view broke the query alike, and passed.
Teams keep their logic in views, so a line under "not checked" would have been on nearly every pass. Such a query is now refused, and the message says what to write out.

**Tests.** `SqlScriptIT.aSinksKeysDatesAndTimesAreReadAsItsTableSpellsThem` and `aQueryCannotTakeItsLogicFromTheScript`.
