# Sizes of 0.7.0 that are numbers are split if each had its own rebuild

Status: open.

Found by a model, [mending the other cases](upgrade-splits-sizes-of-earlier-labels.md). Under 0.7.0, `c1@40000` failed, and `c1@1000` passed with a rebuilt jar of another length. `/pipelines` shows the pass, as 0.7.0 did, and `tidemark deployed --commit c1` is refused. Mark `c1@1000` instead.

**Why it is open.** In the replicated state they look exactly like `risk@41` and `risk@42`, two commits whose jars and specs differ. Joining those would let `--commit risk` mark either. Only the jars' entries tell them apart, and applying the log cannot read those. The command of 0.8.0 says where its size begins, so no new label is affected.

**Test.** `RevisionsTest.anEarlierReleasesNumberedSizesAreSplitIfTheirJarsDifferInLength`, marked as expected to fail.
