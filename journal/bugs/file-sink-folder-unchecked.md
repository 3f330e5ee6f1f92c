# A `FileSink`'s folders were no columns

Status: fixed.

**Found by** a model, writing jobs after public ones. A sink wrote to `dt=DAY`. With `dt` in the query the right job failed, and without it a job that wrote `dt=2027-09-256` passed with no word on folders.

**Cause.** Only a script's tables had columns read from the path.

**Fix.** `FolderColumns` adds such a folder's value to each row that lacks it, if the contract names the column. Otherwise the result lists those folders as not checked.

**Limit.** The value is text, since a DataStream job declares no type for it. A query casts its own side.

**Test.** `OutputPlacesIT.aFoldersNameIsAColumnOfItsRows`.
