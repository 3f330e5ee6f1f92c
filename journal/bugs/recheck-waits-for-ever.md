# A recheck waited for ever for a broken worker

Status: fixed in 0.6.0.

Found by a model, testing the cluster's core. A run that needed only a recheck was handed to the same broken worker every 3 s.

**Cause.** A recheck was kept from the first worker while any other was able, and handing trials back did not make one unable.

**Fix.** A worker that has handed the commit back twice in a row is passed over. So is one whose name has the first one's hash.

**Test.** `SickWorkersTest.aRecheckDoesNotWaitForAWorkerThatHandsItBack`. The finder's script passes.
