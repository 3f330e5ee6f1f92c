# A query took any computed event time for an alias

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** With `ts AS TO_TIMESTAMP(FROM_UNIXTIME(ms / 1000))` the query kept the milliseconds, and a right script failed. With `ts AS utc + INTERVAL '8' HOUR`, a commit that lost the shift passed. A script that copied the text of its time failed.

**Cause.** An input holds its event time as a timestamp, however its records spell it. The query got that under both names, whatever the expression said.

**Fix.** `EventTime` knows the expressions that only read a time, and those that cut it to seconds. Any other is computed as `contract.ddl` has it, from the number or the text that the record holds. Without that file it is refused, since the query would follow the script. A text column is its text again, unless the query uses it where only a timestamp can stand. A number is a number where the query computes with it or casts it.

Giving those columns their declared type everywhere would be simpler. I dropped that, since the manual lets a query write `DESCRIPTOR(ms)`.

**Cost.** A query that copies such a text into a `TIMESTAMP` must name the computed column instead.

**Test.** `OwnQueryIT.columnsMeanWhatTheDdlSays` and `aScriptThatLosesTheShiftOfItsTimeFails`.
