# A list of known problems hid a failure that waited for a witness

Status: fixed.

Found by a model, testing the cluster. A build had a listed problem, and a larger run of it found an unlisted crash on one machine. While that waited for a witness, `run --known` exited with 4.

**Cause.** `GateRule` dropped unconfirmed failures once any failure was saved, on the guess that they could tell nothing more. A list can excuse the saved one.

**Fix.** An unconfirmed failure is always the run's `doubt`, which no list excuses.

**The same guess, in the state.** A commit also forgot its unconfirmed failures, and took no late ones, once it had a saved failure and no run went on. That gave a wrong answer. A gate had a listed problem. A run of other seeds found an unlisted one on one machine, and was cancelled. The gate was then free of doubt again, and exited with 4.

Nothing is forgotten now. A new run takes the open seeds up even if the commit has failed, and a complete run no longer answers a submit while some are left. Only a late copy of the seed's own saved failure is dropped.

I first meant to forget the words whose findings a saved failure already shows, since a run that stops early on 400 workers may leave 1,600. But a list also goes by the job of a chain that is at fault, which is in the coverage, and a word has none. So the state cannot tell what a list excuses. The price is that those words stay until the commit expires, and that `--known` at another size waits until that run is submitted whole.

**Test.** `OpenFindingsTest.aFindingThatWaitsIsADoubtBesideASavedFailureOfItsBuild` and `aFindingThatWaitsOutlivesItsRunBesideASavedFailure`. The simulation lets one submission complete as two runs in the new case too: a seed was open, and no other run went on.
