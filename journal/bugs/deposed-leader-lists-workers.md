# A leader without a majority lists the workers, and what they run

Status: fixed.

Found by a model, asking a cut-off node for each route that reads. For the seconds until it stepped down, or after a pause, a leader answered `/v1/workers` by the tokens that it knew. One of them may have been revoked meanwhile.

**Cause.** That list comes from the leader's memory, so the route had no read barrier.

**Fix.** It has one now, after which the credential is checked again.

**Cost.** One shared entry of the log for each such read.

**Test.** `CutOffNodeTest`.
