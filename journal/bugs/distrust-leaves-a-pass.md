# A distrust left runs green on that machine's word, and turned others green

Status: fixed in 0.10.0.

Found by models, testing 0.9.0. A job of which no two executions ever agreed passed once one machine was distrusted. Runs that a sick machine had made green stayed so. And a machine that was switched off could not be distrusted at all.

**Cause.** A distrust lifted alarms, and looked at no pass. The disagreeing rerun still counted as the recheck. Only a live worker, an open seed or an alarm made a machine known.

**Fix.** `Vouching` marks each pass that lacks a trusted machine, or two agreeing executions after a disagreement. No run with such a seed passes until it has run again. The state notes each machine that gives a result.
To mark all at the distrust would rewrite every commit of 90 days in one entry. To look at each reading would scan 20,000 rows for each line of a list. So a commit is looked through once, when it runs or is read.

A machine that is off, and has given no result since cluster version 0.10, was [still unknown](machine-from-before-the-upgrade-is-unknown.md).

**Fault tests.** `ConfirmedFindingsTest` expected a pass as soon as the alarms were lifted. It now expects one after the next submit. The simulated cluster demanded that a right commit's complete run passes. It now accepts this one reason, if one of its seeds has no acknowledged execution by another machine, or a wrong one by a distrusted machine.

**Tests.** `DistrustTest`, and `ReuseHistoriesTest`.

**Two more ways,** found by a model that tested this fix. An `--undo` before anybody had read the run let the passes stand, and passes from before the upgrade were never looked at. The state now remembers when each machine was taken back, and an older commit is looked through for every distrusted machine.
The simulated cluster also lets a submission complete as a second run, if the first waits for such a word.
