# A job that relays an older version's records failed

Status: fixed.

**Found by** a model, testing the fixes to trials. The job passed each record on as it came, and its output listed no fields. It failed if an older producer wrote a field in another unit, or lacked one. 0.7.0 passed it.

**Cause.** `ImpliedFields` asked only the newest version how a field is written. And a stated null no longer counted as a lacking field, though a job's own class writes null for what its input lacked.

**Fix.** Every version is asked for its unit and spelling. A copied field for which some version has a default may be null.

**Dropped.** Not comparing such a field at all would pass a wrong default.

**Cost.** That field may be null in any row, whichever version its record had. An output that names its fields is held to them exactly.

**Test.** `StageFormulasTest.aCopyMayBeAsAnOlderVersionWroteIt`.
