# A hint at the end of a statement was dropped

Status: fixed.

Found by a model, testing the table of differences between Flinks. A statement's text ended at its last token, and a hint is no token. So `SELECT * FROM t /*+ OPTIONS('scan.startup.mode' = 'latest-offset') */;`
ran without its option, and was not held to `contract.ddl`. A script with such a mistake passed.

**The fix.** The text goes on to the last hint before the semicolon.

**Test.** The row of `OtherFlinkIT` with `ignore-parse-errors`.
