# A sink of CREATE TABLE AS was not held to contract.ddl

Status: fixed.

**Found by** a model, testing scripts and recordings.

**How it showed.** A commit renamed and narrowed a column of such a sink, and passed. Once the file stated the true columns, the right script was inconclusive: "the script has none".

**Cause.** The DDL of such a table has no columns. Only the planner knows them, and neither `init` nor the comparison asked it.

**Fix.** The planner shows each sink's columns to `StandInTables`. `init` copies them from there, and the engine compares them with the file by the same rules as any other table's.
Barring every such sink would have been a few lines, but would stop right scripts. Comparing the text of the `SELECT` would miss a change in a view.

**Cost.** Such a script is planned anew for each execution, since a saved plan does not have the columns. That was not timed. A file that lacks the columns must get them; the run spells them out.

**Test.** `SqlScriptIT.aSinkThatItsQueryDeclaresIsHeldToTheColumnsThatInitSaw`.
