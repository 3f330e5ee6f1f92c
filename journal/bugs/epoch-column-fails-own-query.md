# A column of epoch seconds failed its own query

Status: fixed.

Found by a model, testing SQL scripts. Copied into Avro, the query gave milliseconds, so a script that multiplied by 1,000 passed. `CAST(MAX(sec) AS STRING)` gave a timestamp's text.

**Cause.** A query sees the event time as a timestamp. Only JSON heeded the sink's unit, and only a cast of the bare column showed that a number was meant.

**Fix.** Every format heeds the unit, and a cast of `MIN` or `MAX` counts too.

**Test.** `ScriptTimesTest`.
