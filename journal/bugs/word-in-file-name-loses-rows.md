# A right sink failed for the word "temp" in its files' names

Status: fixed.

**Found by** a model, testing versions. A sink that committed `avg-temp-1.json` lost every row.

**Cause.** The marks of an unfinished file were looked for anywhere in its name.

**Fix.** A mark counts as an extension, or at the name's end.

**Cost.** A sink that stages as `part-tmp-1.json` now shows those rows at once, as it does to a real reader.

**Test.** `FoldersTest`.
