# Any token that reads gets every team's records

Status: fixed.

**Found by** a model, testing the gate. Another team's read-only token listed a run, read its commit, and downloaded the recorded payments.

**Cause.** A right had no scope by team.

**Fix.** `Ownership` gives a token a commit, its index and its chunks only if its team owns the pipeline. Workers and administrators read all, and every team reads the kept releases. The right `metrics` reads nothing but `/metrics` and a node's status.

Treating a chunk's digest as a secret would have needed no search, but a digest may be in an old log, and a pipeline can change hands. A table from chunks to teams would have needed a migration. So the team's runs are searched, and the last commit is remembered.

Runs and verdicts, with the few events in a finding, stay visible to all teams. `reader.yaml` belongs to the team `default`, and still replays that team's seeds.

**Cost.** A team replays with its own token. A refused chunk costs a scan of the runs.

**Test.** `AccessTest.onlyItsTeamAWorkerOrAnAdministratorReadsACommit`.
