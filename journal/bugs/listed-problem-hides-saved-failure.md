# A listed problem hid a failure that another run had saved

Status: fixed.

Found by a model, testing the gate. A long run found a rare loss beside a listed problem. The next commit, with the same content, exited with 1, but every one after it with 4. So did a short gate beside a long run that had not ended.

**Cause.** The command worked out for itself which runs have the same content, from `sharedWith` in the list of runs. An echo names the label that it echoes, not the first one, and a run that goes on has no outcome. The coordinator had the right rule all along.

**Fix.** [One rule](../one-rule-for-green.md), on the coordinator. A failed run's status names every run whose failures count, and the command reads those.

**Sibling.** An alarm in another run of the content took no pass away. Now the run is inconclusive. A cancelled run of a failed commit now fails too.

**Cost.** `--known` never gives 4 under a leader of 0.7.0.

**Tests.** `GateRuleTest`, `KnownOptionTest`.
