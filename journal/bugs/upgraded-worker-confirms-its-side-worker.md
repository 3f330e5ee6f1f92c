# A sick machine that was upgraded within 4 s was its own second witness

Status: fixed in 0.6.0.

Found by a model, testing [an earlier fix](first-upgraded-worker-confirms-itself.md). `sick@0.6.0` threw, and that was withheld. Then `sick` itself came back on 0.6.0, threw too, and a right job was saved as failed.

**Cause.** Two workers were two machines unless one had come only after the other's last word. A quick restart keeps a worker's place, so these two seemed to have been there together.

**Fix.** Each worker knows its machine, by its name. Two of one machine never back each other, for an exception or for an inconclusive result.

**Test.** `SickWorkersTest.aMachineThatIsUpgradedInAMomentIsNotItsOwnSecondWitness`.
