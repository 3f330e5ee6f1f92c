# A list of known problems hid a failure that waited for a witness

Status: fixed.

Found by a model, testing the cluster. A build had a listed problem, and a larger run of it found an unlisted crash on one machine. While that waited for a witness, `run --known` exited with 4.

**Cause.** `GateRule` dropped unconfirmed failures once any failure was saved, on the guess that they could tell nothing more. A list can excuse the saved one.

**Fix.** An unconfirmed failure is always the run's `doubt`, which no list excuses. A commit still forgets its own unconfirmed failures once it has a saved one and none of its runs goes on.

**Test.** `OpenFindingsTest.aFindingThatWaitsIsADoubtBesideASavedFailureOfItsBuild`.
