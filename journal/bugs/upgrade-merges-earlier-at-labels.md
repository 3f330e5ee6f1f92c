# Commits of 0.7.0 with an "@" in their names are taken for sizes of one

Status: fixed.

Found by a model, testing the fixes to the cluster. After the upgrade, `/pipelines` was green beside a failed `main@c`, an upgrade from `v1@hotfix` started from `v1`, and 0.7.0's command did not supersede `risk@1.4.0` with `risk@1.5.0`.

**Cause.** [Only the new command says that an "@" is a name's own](at-sign-merges-commits.md), and a stored spec has no sizes to go by.

**Fix.** The cluster notes the revision whenever a submitter gives it, and so knows when it only guesses. Each user of a guess has its own rule:

- `/pipelines` reads such a label both ways, and shows the worse outcome.
- `--upgrade-from-deployed` cuts such a mark only at a size that its own spec has.
- A version, a number or a digest after the "@" is no size. Nor are two such labels one commit if their first jars differ in length. [Marks, retention and `/pipelines` are more lenient.](upgrade-splits-sizes-of-earlier-labels.md)

**Options that lost.** The jars' digests do not decide: in all three cases above the jars are equal, and a nightly rebuild of one commit has another digest. Taking every such label whole would hide a failed `c1@nightly` behind `c1@pr` again.

**Cost.** `main@a` and `main@b` from an earlier release, with equally long jars, look exactly like two sizes. Neither supersedes the other, and a failure of either shows in `/pipelines`.

**Test.** The three cases on an earlier release's labels in `RevisionsTest`.
