# A new label escapes the seeds that its content could not end

Status: fixed.

Found by a model, testing the cluster of 0.7.0. A job that called `System.exit` in 18 of 32 trials passed 4 trials under its third label.

**Cause.** Such content is tried anew, since a better machine may end it. The new commit drew its first seed from its own id, so each label was another lottery.

**Fix.** It takes the first seed of the earlier commits of its content. A shorter run, or one with `--seed`, can still miss those seeds.

**Test.** `RevisionsTest.contentThatIsTriedAnewMeetsTheSeedsThatItCouldNotEnd`.
