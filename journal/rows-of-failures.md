# Rows of failures

**Problem.** In 0.9.0 a failure reached other commits through links that two bounded searches made. Testers found some twenty wrong outcomes in it, and a first round of patches brought new ones.

**Design.** A `FailureRow` holds one commit's failures of one kind and place, with what they had read. Unconfirmed failures and alarms are rows too. Whether a row still stands is read from the open seeds, the alarms and the distrusted machines, so nothing has to be withdrawn.
A commit's `Holding` says up to which row it has been compared, and which rows are alike. A commit that is behind does not pass. `GateRule` reads all this from one snapshot.

| When to compare | Why not, or why |
|---|---|
| At each reading, with nothing stored | Retention could not know which failed commits are needed, and each new leader would compare all again |
| Every commit, as soon as a failure is saved | At 300 commits a day, 90 days hold 27,000. Each failure would take that many comparisons, while other failures wait |
| In the submit | The request would grow with the pipeline's history, and race with new failures |
| **When a commit runs or is read, and before a failed commit expires** | Chosen. No reader sees a stale pass, and most old commits are never compared |

A new commit is still compared with every failed commit that is kept. That happens beside its trials, and each pair of jars is compared once.

**Wrong guesses.**

- A later failure of the same kind that had read less first got a row of its own, since it reaches further. The simulated cluster refuted that within 100 histories: once a kind is confirmed, such a failure is saved on one machine's word, and a sick machine's failed the commit that mended the true one. To give it no row was wrong too: a tester showed a second bug of the same kind that then reached nobody. Now [its run gets it a witness](bugs/second-bug-of-one-kind-has-no-row.md).
- One failed seed for each kind was asked for, until any later commit passed it. A sick machine, or a branch that never had the bug, then ended that. Now five are, and the pass must be of the same branch and of a machine that stays trusted.
- An alarm between two distrusted machines was never lifted. The model found that in 2 of 40 histories. It is now lifted, and the seed runs again.
- The old links were to be deleted. But entries of version 0.9 must give the rows that 0.9.0 gives, so `LateFailures` and `BorrowerSearch` stay for as long as a node of 0.9.0 may run beside this release.

**The model.** `FailureModel` keeps every execution and has no bound. It leaves the outcome open in two cases: beside an alarm, which counts by all that its commit has read, and where only another commit has confirmed a distrusted machine's pass. It has no elections or restores, which the simulated cluster covers.

**Cost.** The first status of a commit after a new failure takes a comparison and an entry of the log. A commit after a failure runs up to five more trials for each kind and place. Old failures name no witnesses, so they count whoever is distrusted later. To count even those that 0.9.0 had disregarded turned right commits red, as a tester showed.
