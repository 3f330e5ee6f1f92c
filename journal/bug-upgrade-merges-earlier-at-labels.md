# Commits of 0.7.0 with an "@" in their names are taken for sizes of one

Status: open.

Found by a model, testing the fixes to the cluster. After the upgrade, `/pipelines` is green beside a failed `main@c`, and an upgrade from `v1@hotfix` starts from `v1`. 0.7.0 had both right.

**Cause.** [Only the new command says that an "@" is a name's own](bug-at-sign-merges-commits.md), and a stored spec has no sizes to go by.

**Why it is open.** Taking all such labels whole would part the real sizes of what is deployed. Comparing their jars could tell most of them apart, and has not been tried.

**Test.** `checks/open-bugs/run operator/upgrade-merges-earlier-at-labels` shows it on the packaged product.
