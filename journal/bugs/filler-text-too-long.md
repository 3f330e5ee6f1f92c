# A generated text was too long for its column

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** With `ccy VARCHAR(3)` and `WHERE ccy <> 'USD'`, a sink that enforces lengths threw on `other`, and a right script failed.

**Cause.** The text that fails a script's test was always `other`.

**Fix.** It is the first of a few that fits the column, and that the script does not test for.

**Cost.** A spec that 0.7.0 drafted still has `other` written in it.

**Test.** `ScriptTest.theTextThatFailsATestFitsItsColumn`.
