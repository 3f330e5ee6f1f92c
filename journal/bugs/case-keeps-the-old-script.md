# A saved case replayed the old script after it was mended

Status: fixed.

Found by a model, testing the clients and connectors. `replay CASE`, as `shrink` prints it, failed for ever for a SQL job.

**Cause.** A case points at jars, but a script is part of the stored spec.

**Fix.** The case also points at the script, and `replay` puts that file's text in place of the copy. A missing file is refused, as a missing jar is. Pointing at the spec was dropped: it may name a recording that the case is meant to outlive.
A case from a cluster or an earlier release keeps its copy, and needs `--spec`. So does a mend in a file of `pipeline.files`.

**Test.** `MendedCaseIT`.
