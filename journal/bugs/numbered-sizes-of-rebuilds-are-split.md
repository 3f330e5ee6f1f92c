# Sizes of 0.7.0 that are numbers are split if each had its own rebuild

Status: closed in 0.9.0 by a rule. [A label that came with no size is one whole name](../a-commit-is-what-a-trial-sees.md), as it was for 0.7.0.

Found by a model, [mending the other cases](upgrade-splits-sizes-of-earlier-labels.md). Under 0.7.0, `c1@40000` failed, and `c1@1000` passed with a rebuilt jar of another length. `/pipelines` shows the pass, as 0.7.0 did, and `tidemark deployed --commit c1` is refused. Mark `c1@1000` instead.

**Why no guess mends it.** In the replicated state they look exactly like `risk@41` and `risk@42`, two commits whose jars and specs differ. Joining those would let `--commit risk` mark either. Only the jars' entries tell them apart, and applying the log cannot read those. The command of 0.8.0 says where its size begins, so no new label is affected.

**Test.** `RevisionsTest.aLabelThatCameWithNoSizeIsOneWholeName`.
