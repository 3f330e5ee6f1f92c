# A script without agreed tables follows its own mistakes

Status: open.

**Found by** a model, while it [held scripts to their tables](a-script-is-held-to-its-tables.md).

**How it shows.** A spec has `pipeline.sql` and no `contract.ddl`. A commit that points a table at another topic passes. The run only lists each source's column types as following the script.

**Cause.** Such a spec says nothing of production's tables, so there is nothing to compare the script with.

**Why it is open.** Barring every such run would stop right specs that were written by hand. `init` always writes the file. To get one, draft a spec with `init` and keep its `ddl` line.

**Test.** `AgreedTablesTest.withoutTheFileAnyTopicPasses`.
