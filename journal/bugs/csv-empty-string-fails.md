# An empty text in CSV files failed a right script

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** `COALESCE(note, '')` into CSV files was read back as null, while the query kept the empty text.

**Cause.** Flink writes both in the same way, so no reader can tell them apart.

**Fix.** The query's row has a null where its sink writes a text as it writes a null: CSV's `null-literal`, or an empty name of a partition.

**Cost.** None.

**Test.** `OwnQueryIT.anEmptyTextInCsvFilesIsNoDifference`.
