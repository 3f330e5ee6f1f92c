# A query that filters by a folder's column fails a right job

Status: fixed.

**Found by** a model, testing the fixes to the sinks. No release had it. Each row gained a column that the query did not select.

**Cause.** `FolderColumns` looked for the name anywhere in the query.

**Fix.** It looks in the outermost list of the `SELECT`.

**Test.** `FolderColumnsTest`.
