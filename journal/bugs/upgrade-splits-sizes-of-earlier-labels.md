# The upgrade splits some sizes of a commit of 0.7.0

Status: fixed.

Found by a model, testing the fixes to the cluster. Under 0.7.0, `c1@40000` failed and `c1@1000` passed. After the upgrade `/pipelines` showed a pass, and `tidemark deployed --commit c1` was refused, which 0.7.0 accepted. `/pipelines` also hid a failed `c1@nightly` behind a `c1@pr` whose rebuilt jar had another length.

**Cause.** [The guess at an earlier release's labels](upgrade-merges-earlier-at-labels.md) takes no number for a size, and no jars of two lengths for one commit. That is right for superseding, but all its users shared it.

**Fix.** `/pipelines`, marks and retention also take a wider reading, `PossibleSizes`: labels with different specs may be sizes, unless they look like versions and their jars differ in length too.

**Option that lost.** Widening the one guess. `risk@1.5.0` would then not supersede `risk@1.4.0`.

**Cost.** If an earlier release gated `main@a` and `main@b` with different specs, a failure of the first shows in `/pipelines` until another commit is gated. [One case is left.](numbered-sizes-of-rebuilds-are-split.md)

**Test.** The cases on an earlier release's sizes in `RevisionsTest`.
