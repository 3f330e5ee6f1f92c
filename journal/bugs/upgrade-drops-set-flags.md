# Replicas differed on a run's `--set` flags

Status: gone in 0.7.0, beside which 0.4.0 [no longer runs](../cluster-version.md).

Found by a model, testing the operator's tools.

**How it showed.** A run accepted while two members ran 0.4.0 had its flags under one leader, and none under the others.

**Cause.** `sets` was a new field inside the old command `submit-1`, and no word guarded it.

**Mended in part.** Until every member runs 0.5.0 or later, the leader leaves the flags out, as a leader of 0.4.0 does. So all replicas are alike, and the reply
acknowledges nothing that is later lost. I found nothing that 0.4.0 keeps and that could carry them.

**Test.** `MidUpgradeTest`. The find's script took the acknowledged flags from `run`, which shows its own command line. I changed a copy to take them from
the leader's answer.

**What else was weighed.** The commit's notes are kept, but only the first that arrive, so the flags would displace the runner's. Its spec is part of the content that a label is bound to. Coverage names are kept, but
only with a verdict, which may come under another leader. A new leader could hold the flags apart and spread them after the upgrade, but not once its disk is wiped. And a leader of 0.4.0 drops them before any newer code sees them, so no mend is whole.

**Why no fix is whole.** Take `run --detach` against coordinators that all run 0.4.0. Once the command has exited, the flags exist only if 0.4.0 has stored them. These are all the fields of its `Submission`, `RunOptions` and `Jar`:

| Field | Why it cannot carry them |
|---|---|
| `pipeline`, `label`, `spec`, a jar's digest or chunks, one more jar | They make the commit's name or content. The same submission would get another commit or a conflict, and it must get the same run at every stage |
| `harness` | It chooses the workers |
| A jar's name | It is stored once for each commit, and a later run with other flags keeps the first one's |
| `supersedes` | 0.4.0 cancels by its equality, so two pushes of a branch with other flags would not supersede each other |
| Numbers and switches | They have a few bytes between them, and are in use |

That leaves refusing `--set` while 0.4.0 is left. It would stop every such gate for the length of an upgrade, to save a line of display, and `rolling-upgrade` submits with it throughout. A second, dummy run could hold the flags, but would stand in every list and history.

**Cost.** Such a run never shows its flags. It does show its size and what it assumed.
