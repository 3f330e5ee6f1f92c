# A repeated `cluster add` handed out a retired certificate

Status: fixed.

**Found by** a model, testing the operator's tools. An `add` was cut short, and the coordinators' authority was replaced. The same `add` then waited for half an hour for a node that nobody trusted.

**Cause.** A rotation renews only the members' files, and a repeat kept the newcomer's earlier file.

**Fix.** A repeat gives that file today's certificate and authorities. Writing the whole file anew would lose an operator's `listen` and `dial`.

**Cost.** None.

**Test.** `LandmarkStepsTest.anAdditionThatIsRepeatedAfterARotationHandsOutTheNewKeys`.
