# The repeat of a refused submit started a second run

Status: fixed.

Found by a model, checking a record of clients' requests. The second run superseded the commit that had mended the pipeline.

**Cause.** The id was kept with a shared commit, from which a retry had since moved the label.

**Fix.** A label that moves remembers its former commits, and the id is looked for there too. It costs a row for each such label.

**Test.** `SharingTest`.
