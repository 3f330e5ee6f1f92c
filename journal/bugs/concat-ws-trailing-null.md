# A query's `CONCAT_WS` left a separator before a last null

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** `CONCAT_WS('/', 'desk-1', NULL)` gave `desk-1/`. A right script failed, and one with a dangling separator passed.

**Cause.** It was Calcite's function. A function of any number of values is accepted by each pair of them, and was tested with one pair: here, a separator and a single value.

**Fix.** `Joined` computes it. Each such function is now held to Flink with four operands too, with nulls in every place.

**Cost.** None.

**Test.** `AgreesWithFlinkTest`, and `OwnQueryIT.columnsMeanWhatTheDdlSays`.
