# A newer schema's records were played as damaged

Status: fixed.

Found by a model, testing recorded inputs and chains. Halfway through a dump a producer added a column. The refusal advised `unreadable`, and with that the right job ended in a crash loop.

**Cause.** An id that no version decodes was forgotten, and each of its records then counted as damaged.

**Fix.** Such an id refuses the file, until its schema is listed or one of its lines says `"unreadable": true`. An id above ten million is taken for other bytes that begin with a zero.

**Dropped.** Going by how many records have the id. A dump may end just after a producer's first.

**Cost.** One edit for each id that only damaged records have.

**Test.** `RecordedFileTest.anIdThatNoVersionReadsIsDamageOnlyIfALineSaysSo`.
