# A commit expires seconds after its gate passed

Status: fixed.

**Found by** a model, testing the operator's tools. An unchanged job was gated again and again with no label. One retention after the first gate its verdicts went, and the same command was refused from then on.

**Cause.** Only a new run renewed a commit, and a submit that an old run answered did not. The label was the content's digest, and an expired label never runs again.

**Fix.** From cluster version 0.8, every answered submit renews. Expired content with no label takes that digest with `.2`, then `.3`, so a label still has one verdict for a seed.

**Cost.** One more write for a repeated submit.

**Test.** `DeploymentsTest.aCommitIsKeptForTheRetentionAfterItsLastGate` and `expiredContentWithNoLabelIsGatedAgain`.
