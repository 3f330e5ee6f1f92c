# `init` left a lookup's table out of the agreed tables

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** A commit narrowed a looked-up fee from four digits to two, and passed.

**Cause.** The copy and the list of missing tables both took sources and sinks, and a lookup is neither. So the query cast the given rows by the script's own type.

**Fix.** One list of a script's tables serves both the copy and the comparison. A table that the file lacks keeps the run from passing, and the reason has the statement to add. The CSV file has the agreed columns, of which a script may declare some.

**Cost.** A copy that 0.7.0 made lacks its lookups, and needs that statement once.

**Test.** `AgreedTablesTest.aTableThatTheFileLacksIsNamedWithItsCure` and `aLookupMayDeclareSomeOfTheAgreedColumns`.
