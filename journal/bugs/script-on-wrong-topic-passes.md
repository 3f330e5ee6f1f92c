# A script on the wrong topic passed

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** After `init`, a commit swapped two sources' topics, left a source on `datagen`, or wrote to `staging.exposure`. Each passed with "proved values", if tables and topics had different names.

**Cause.** A table was matched by its topic first, and neither topic nor connector was compared. Whatever topic the script named was bound to the table's input, so the query read just what the script read.

**Fix.** Tables are matched by name first, and [held to the agreed ones](../a-script-is-held-to-its-tables.md). A table that names another agreed table's topic gets that topic's records, so a swap fails on its rows. The other two are inconclusive, and name the option. Siblings that are caught too: `table-name`, a JDBC address's database, `path`, an `OPTIONS` hint, and a temporary table that hides the right one. `init` also writes `idleness: 0`, since the spec used to adopt a time-out that a later commit added.

**Cost.** A deliberate move must edit `contract.ddl`.

**Test.** `AgreedTablesTest`.
