# A script without agreed tables follows its own mistakes

Status: mended in 0.9.0. Such a run is inconclusive until it has the file, or assumes `script-tables`. The look at topics' names is deleted. `GapsIT` shows it. See [the decision](../the-spec-says-it.md). What follows describes 0.8.0.

**Found by** a model, while it [held scripts to their tables](../a-script-is-held-to-its-tables.md).

**How it shows.** A spec has `pipeline.sql` and no `contract.ddl`. A commit that changes a table's path, database, format or types passes. The run only lists each source's column types as following the script.

**Cause.** Such a spec says nothing of production's tables, so there is nothing to compare the script with.

**What is mended.** A wrong topic passed too, and so did a source left on `datagen`. Now a topic must have the name of its table, or of an input or output, much as for a job in a jar. Otherwise, and on `datagen`, the run is inconclusive.
That costs a right spec whose table `pay` reads `prod.pay`: it must get the file, or name the input `prod.pay`.

**Why the rest is open.** Nothing in such a spec can decide it. Barring every such run would stop each right spec that was written by hand. Holding the script to `pipeline.previous` would stop each upgrade that adds a column.
`init` always writes the file. To get one, draft a spec with `init` and keep its `ddl` line.
