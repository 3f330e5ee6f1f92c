# A failure did not reach the commits that were there before it

Status: fixed in 0.9.0.

Found by a model, reading the limits of [reuse](../reuse-by-what-was-read.md). Commits B and C reused the verdicts of A. A nightly run of B then failed on a new seed. A and C stayed green, though that seed fails on their jars too.

**When it is a wrong answer.** A pass claims its own seeds, and that no failure of the job is known. The second claim is false for a commit exactly if it answers every question of the failing trial as the failed commit does, under the same Flink and harness.
Having shared verdicts is not enough: the new seed may read a class that no earlier seed did, and in which the two differ. Nor is it needed: a commit that ran its own seeds may be just as alike.

A runner knows only what all its trials have read, so the test uses the failed commit's reads at that run's first failure. They include the failing trial's. So a commit that turns red does fail that seed.
One that differs in an entry which only *other* trials read stays green, since nothing shows that the failing trial did not read it. That is the limit that reuse itself has.

**Cause.** Jars were compared only when a commit was submitted, and a commit could list only older ones.

| Option | Why not, or why |
|---|---|
| Follow the stored links backwards, and add up their changes | It misses the usual case. B brings a bug in a class that no trial has read yet, C keeps it, and both borrow from A. The way from B to C leads through A, which lacks the bug |
| Compare all pairs at each submit | A hundred comparisons and rows for each commit, though few ever fail late |
| Compare when a status is read | The answer would depend on the leader's jars, and not only on stored facts |
| **Compare when a run first fails** | Chosen. The state notes a debt, and the leader pays it, so an election loses nothing |

**Fix.** `LateFailures` and `BorrowerSearch`. The leader compares the failed commit with the deployed one and with those of the last 100 runs, and goes further back for as long as a page has one that is alike.
The other commits turn red a moment after the failure is saved. A submit never waits for that, since its own search now takes failures of newer commits too. If a failure is saved between that search and the submit's command, the submit is sent again.

Two commits may now keep each other: one has the verdicts, and the other the failure. A count of borrowers would keep both for ever, so an expiry looks whether only commits that are due themselves need this one, and then takes them all.

**Tests.** Five of `ReuseTest`, from `aBorrowersLaterFailureReachesItsLenderAndTheOtherBorrowers` on. `ReuseHistoriesTest` now demands that jars which differ only in an unread entry fail together, and still that no row is left in the end.

## Four more ways past an alike commit's failure

A model that recorded the cluster from outside then found four passes that the manual rules out. None had a wrong verdict: each lacked a seed that an alike commit had failed.

| How | Cause | Fix |
|---|---|---|
| 32 other commits failed in between | The search compared only so many failed commits | It compares all that are in view. The limit now holds only for verdicts, where leaving one out costs a run |
| The failure still waited for a witness, and its run had saved nothing, or five alike commits were newer | Such a commit counted as a mere lender | It is always compared |
| An earlier trial of the failing run timed out | That made the commit's reads unknown | They stay known for its failures, and it still lends no verdict |
| The machine that confirmed the failure was distrusted later | The failure was dropped, though a trusted machine had found it | The new run takes the seed up |

A failure that waits for a witness at another size still casts no doubt, since nothing stores what its trial read. It spreads once it is confirmed.

The same model then found two verdicts for one commit and seed: one run echoed a lender, and another run of the commit executed the seed. They differ only if the job does not replay, and then no alarm was raised.
A run now echoes only if the commit has no verdict for its seeds from elsewhere, and any other run first copies what the commit has echoed.
Two cases are left, in which a seed is executed beside its echo and the two are not compared: `--no-reuse`, and a run that joins a commit which is already at work on other seeds.
