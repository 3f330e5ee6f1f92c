# The previous release is what was deployed

**Problem.** `--upgrade-from-last-passed` guessed production from the history of runs. A model, using the product as a team would, gated a pull request that renamed an operator's uid. An unrelated commit on
the main branch then failed, and the merge of that pull request passed, though production's savepoint would not restore. The guess had already been patched three times: for a build's own runs, for a commit that later failed, and for the order of commits.

| Option | Why not, or why |
|---|---|
| The last pass on the same branch (`--supersede`) | A pass on main is not a deployment, and a rollback leaves no run |
| The last pass of a named branch | The same |
| Name the label in each gate | The gate then needs the answer from somewhere, and retention may have dropped that commit |
| **The deployment tells the cluster** | Chosen. One row for each pipeline, written through the log, so backups hold it |

**Retention.** The deployed commit never expires. I first thought that enough. But a release that ran for over 90 days would expire at the tick after its successor was marked, just when a rollback needs it.
So its age begins again then.

**Repeats.** Any request may arrive twice. A late copy of "mark A" would undo "mark B", so a request has an id, which is kept with its commit.

**A label that is gated again.** 0.6.0 let it keep the release that it first had. After a hotfix, that gives a pass for an upgrade that will never happen. So it is refused, like any other content under that label.
The deployed commit's own gate is the exception: it keeps what it followed.

## A commit with a failure was shown as green

Three cases had one cause: a view spoke for a run, and people read it as speaking for the commit.

| Case | Now |
|---|---|
| A smaller run over passing seeds of a failed commit said `pass` | It says `fail`, and names the seed and the run. So does a run that had passed before the failure was found |
| Running an old green commit again put it on `/pipelines`, above later red ones | That page goes by commits, in the order of their first runs |
| A bar was green if any trial was not | Only a pass is green |

The first is derived on reading (`KnownFailures`), so old data is mended too and the log is unchanged. It reads the commit's other runs, usually none. `inconclusive` would have kept the rule
"a run fails only with a failed seed of its own". But it invites a retry, and the commit is known to be wrong.

## The reproducers that used the old flag

| Reproducer | Test |
|---|---|
| `last-passed-is-not-production`, `last-passed-is-itself`, `upgrade-flag-ignored-on-known-label`, `keys-count-as-another-contract` | `DeployedIT.aPullRequestThatPassedAloneIsNotTakenForProduction` |
| `last-passed-also-failed` | The same: no commit is taken unless it was marked. `DeploymentsTest` holds its short run |
| `last-passed-gets-new-environment` | `DeployedIT.theDeployedReleaseRunsInItsOwnEnvironment` |
| `upgrade-case-passes-with-spec` | `DeployedIT.aCaseOfAFailedUpgradeStillFailsUnderASpecThatNamesNoRelease` |
