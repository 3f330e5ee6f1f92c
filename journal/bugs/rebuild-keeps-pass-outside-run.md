# Outside `run`, a rebuild kept the first build's pass

Status: fixed.

Found by a model, testing the gate. A job read a build stamp by a computed name. `run` refused the rebuild at its end, but `status`, the API and the dashboard said that its run had passed.

**Cause.** The check was [the client's](build-stamp.md), and the cluster kept no record of the rebuild.

**Fix.** The leader puts the changed stamps in the log's command. If a trial has read such an entry, the rebuild is refused. Otherwise the run remembers it, and is inconclusive once a trial does. The first build, submitted again, then gets a run of its own from the saved verdicts.
A second run for each rebuild was dropped, since a retry of CI must resume the first.

**Cost.** Whoever watches the first build in that moment gets 2, and must submit again. `run` keeps its own check, as only it knows which of the two builds it sent.

**Tests.** `SharingTest`, `BuildStampIT`.
