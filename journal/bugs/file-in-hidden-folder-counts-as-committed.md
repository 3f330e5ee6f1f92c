# Rows that were left in `_temporary` counted as committed

Status: fixed.

**Found by** a model, testing versions. A sink's commit took the suffix off each file, and left it in a folder that Flink, Hive and Spark skip. It passed.

**Cause.** For a job's own file sink, only the file's name was looked at.

**Fix.** A file is also unfinished if its folder is hidden, or any folder above it is a hidden one for staging.

Taking every hidden folder in the path would be simpler. But nothing says where a reader starts, and a right job under `/home/flink/.local/out` would lose all its rows.

**Test.** `FoldersTest`.
