# A migration in contract.ddl was ignored

Status: fixed.

**Found by** a model, testing scripts and recordings.

**How it showed.** The file ended with `ALTER TABLE pay SET ('topic' = 'pay-v2')`, or dropped the table and declared it anew. A script that still read the old topic passed.

**Cause.** The file had a reader of its own, which kept the first `CREATE TABLE` of each name and skipped everything else.

**Fix.** `Definitions` reads both the script and the file. It applies `DROP` and `ALTER TABLE ... SET`, and refuses any other `ALTER TABLE` and a second declaration. The file is also refused for a statement that Flink does not have.

**Cost.** A file with such a statement must have it merged into its `CREATE TABLE`.

**Test.** `AgreedTablesTest.eachStatementOfTheFileIsAppliedOrRefused`.
