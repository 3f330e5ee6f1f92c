# A copied time with the offset +0000 failed

Status: fixed.

**Found by** a model, trying right jobs and their wrong twins. The job's pattern was `yyyy-MM-dd'T'HH:mm:ss.SSSZ`.

**Cause.** Java's ISO parser wants a colon in the offset.

**Fix.** A time that begins with its year may have slashes or no separators, a comma before its fraction, and an offset such as `+0530`, `-01` or `UTC`. An unlisted copy of a whole number may be quoted, too. It costs nothing.

**Test.** `StageFormulasTest.soIsOneThatOnlyCopies_whereverItsRecordsComeFrom`.
