# A sick machine is still believed alone in some cases

Status: open.

Found by a model, mending how findings are saved. [Findings need a witness](confirming-findings.md), but these do not:

- A pass with wrong digests, or a trial whose own two executions differ. The alarm stays, and the right job cannot pass until its content changes.
- A wrong pass of a seed that is not rechecked.
- A machine that gives the same wrong digests in a new JVM, once no other worker has come for a minute.

The first two would take a second execution of every pass. The last cannot be told from a wrong job on a fleet that has shrunk.

**Test.** `ConfirmedFindingsTest`, expected to fail.
