# Commits with an "@" in their names were taken for sizes of one

Status: fixed.

Found by a model, testing the cluster and the operator's tools. `risk@1.5.0` did not supersede `risk@1.4.0`, `/pipelines` was green beside a failed `main@c`, and an upgrade from `v1@hotfix` started from `v1`. Making a label's sizes one commit had caused it.

**Cause.** A size is added to a label after an "@", and the cluster cut every label there.

**Fix.** The command sends `--commit` as it was given, and the cluster notes a label whose "@" is its own. Refusing such names would have broken gates that work. Noting the sizes instead would have parted those that earlier releases stored.
A request that does not say, as from an earlier release or a client of the HTTP API, [is guessed at](upgrade-merges-earlier-at-labels.md).

**Test.** `RevisionsTest.anAtSignInACommitsOwnNameMakesNoSize`.
