# Rolled-back rows with impossible values passed

Status: fixed in 0.6.0.

**Found by** a model, trying the suspects of earlier rounds. A sink that negated its last batch in `close()` passed under `window`
and `model`, with `totalsRight: pass`.

**Cause.** The oracle dropped a lost history's arrivals, and so could ask only whether some schedule might give a row.

**Fix.** `UndoneRows` sorts out what each restart leaves behind, and each checker holds those rows to their own history. A window
does so at the restart, when its panes stand at the restored checkpoint. A model is run on the surviving arrivals up to there, and
then the undone ones. That also lets a right upsert under `model` pass, which a late event used to make inconclusive.

**Test.** `ContractsAgreeTest`, with `CHANGE_ROLLED_BACK` and `KEEP_ROLLED_BACK`, and `UndoneSessionsTest`.

**What lost.** Holding a row to the surviving total if its window had no late event: the lost history may have had one. Bounding
values by the log would catch a sign, and not a doubled sum. **Still not checked,** beyond the old tests: a zombie's rows, `logic` after a
join that drops unmatched results, and a model's history in which timers raced. Verdicts list each. All could be done with more work: a zombie's line to the oracle would have to stay open.

**Cost.** The undone arrivals are computed again. A model runs once more for each history that left an unexplained row.
