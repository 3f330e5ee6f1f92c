# The spec says it, or the run does not pass

## The problem

In 0.8.0 a gap in a result was optional unless its author said otherwise: `TrialScope.add(what, why)` barred nothing. And in six places the job set its own standard, or Tidemark guessed what its author meant.
A model, testing the release, showed each with a job that passed:

| The job | Why it passed |
|---|---|
| `main` ran a short job, and then the real one, which lost its state | `main` was unwound where it first waited, so the second job was never seen |
| A Kinesis source started from the latest record | Every source under `org.apache.flink` that keeps a position was trusted |
| A script named a wrong path, or changed its idle time-out | With no agreed file the contract followed the script, and the file held no settings |
| A writer's faults made its reader drop 10,869 of about 59,400 payments | `late: dropped` excuses any late event, and nothing asked why it was late |
| State moved to an operator with another name | It was taken for removed, unless names looked alike |
| A source had its own parallelism | It was never rescaled, and that was only listed |

Each earlier fix of these had been a better guess, and each guess has a twin that looks the same.

## One list of gaps

`GapKind` has every kind. Each says whether it bars a pass, comes from a line of the spec, or is a limit. `ArchitectureTest` forbids making a gap or a target anywhere else. `GapsIT` has a stopped job and a lifting spec for each kind that bars, and fails for a new one that has none.

- **The kind is not stored.** Verdicts keep their cells, so old ones open unchanged. The price is that code which reads a stored verdict still goes by `Subject`.
- **Hazards stay one kind.** `Assumption` already says for each which key lifts it, and a second table would repeat it. So the new gaps that `assume` lifts are rows of that table.
- I first meant the enum to name an `Assumption`. It would then lie in `trial/spec`, and the modules that only read verdicts could not use it.

## The decisions

### Settings of a script

Three settings reach a contract: the idle time-out, the watermark interval and the time zone. `init` now writes all three into the agreed file, also at their defaults, so a later `SET` differs from the file and bars a pass.
The hard case is an older file that is silent while the script sets one:

| Option | Why not |
|---|---|
| Read silence as the default | A right script in Berlin's zone would fail, against rows that are cut at UTC's midnight |
| Adopt the script's value, and bar the pass | The contract would still change with the script, and a resolved spec would need a mark for what it had adopted |
| **Refuse the spec, and print the `SET`** | Chosen. No trial runs against a standard that nobody stated |

With no file at all, the run needs `assume.script-tables`. That replaces the rule that a topic must be named like a table or an end, which was a look at names.

### Later jobs of one `main`

`execute` now returns, and `main` goes on until it ends or plans another job. Whatever it then tries that a trial forbids only unwinds it.
Asking every job whose input ends for `pipeline.job` would have needed no code, but costs each such job a line, and misses a finite source that calls itself unbounded.
If `main` cannot be followed after a job that ends, as when it calls a server, the line is asked for. After an endless job it is not.
A saved case and a deployed release are not looked at, since nobody can give them the line.

### A backlog in a chain

The jobs upstream run again without faults. The events that are on time in that topic, and are in the real one too, are played to the reader in both orders. Events are known by key and time, since a writer's other values may rightly differ between runs.

| Option | Why not |
|---|---|
| Compare the last rows of the two whole chains | Faults rightly change which events the writer itself drops |
| Only compare rows, under every contract | A window with allowed lateness writes updates in place of one total, and `first` and `last` go by arrival. Both differ though nothing is lost |
| Take the latest events out, and see whether any row changes | It needs a set that is dropped whole, and bursts make that a matter of timing |
| **Ask the oracle for routes under `window` and `stages`, and compare rows elsewhere** | Chosen. Where rows also depend on order, the trial is inconclusive |

**A wrong guess of mine.** I took a relay with one input partition for the right twin, since it cannot mix times. It lost 339 of 6,000 events in one seed of three. Its outage outlasted the reader's idleness of two minutes, all partitions went idle, and the first to wake left the others behind.
That is the same loss by another way, so a model's rows are now compared for it too.

**A second one.** The reproducer first reported the bug as mended because my code threw, which made the trial inconclusive. Only running the right twin beside it showed that.

The allowance is `backlog: dropped` on the input, and no key of `assume`, because an assumption never hides a finding.
The check runs only if the reader's own trial left an event out, or under other contracts if the topic has a late event or a long silence. A seed whose writer drew another span is skipped, since its run without faults would have other events.
An event that is late only at a second window, as part of a total, is not counted. Nor is a loss by idleness if the chain without faults has one too.

On the reproducer's chain of 60,000 events, the wrong reader fails 2 of 4 seeds under `stages`, where it drops 5,443 events in the first. Under a query it fails 1 of 4, and 1 is inconclusive. The twin that allows an hour passes 8 of 8, and 4 of 4 under the query.

**A third one.** Under `compare` or a query, a log is played so fast that nothing goes idle, and the further runs inherited that pace. On the chain of `BacklogIT` both contracts then missed, in all three seeds, both losses that a window and a model caught.
The faster pace exists because a comparison cannot judge a late event. These runs have no judge, so they now keep the topic's own pace under every contract, and all five catch both losses.
A job with an output for late events was not checked at all under those contracts. It now is, and has lost events only if that output gains no row.

The cost of the further runs was not measured on a quiet machine.

Two jars' topics are compared by their specs, since a job runs only if each topic has the name of an end or is bound to one. A binding by uid looks like another topic, and then costs a line.

### Updates that an upsert skips

A job that skips an unchanged row and one that loses its updates are the same to a trial in which no compared field changes. Failing both was a guess. Both are now inconclusive until the output says `writes`. The rule is `SkippedUpdates`, for both judges.
The same holds for a window that filters in its function beside an ignored total, whose cure is a formula. The cost is that a contract with no formulas no longer fails a job that only loses its updates. That job still does not pass.

### A rescale and an outage in every run

| Option | Why not |
|---|---|
| Owe both | Most runs of one to three chosen seeds would be inconclusive, and so would a job whose calls meet no outage |
| Give both to every trial | It changes every trace, and the rates of all planted bugs |
| Add the next multiple of 16 | My first version. Such a seed takes no shortcuts, so a run of one large trial would cost four times as much, and might not fit its heap |
| **Add seed 1,000,003, which now plans both** | Chosen. It takes shortcuts, and no other seed changes |

The command line asks for it in `RunOptions.extraSeed`, so the coordinator needs no rule, and old entries of its log apply as before. Only runs of under seven chosen seeds can get it. `--no-extra-seed` is for those who time one trial.

### State that an upgrade leaves behind

Under a changed contract, every skipped operator and every keyed state that is no longer opened bars a pass until `unneeded-state` names it. A state that the new release opens only rarely may be named needlessly, which costs a line.

### The words of a pass

A pass with a replaced sink said "proved: nothing", though it had compared the rows that reach the sink. It now says how far it got: `before the sink`, `up to equal rows` or `in sums only`. These are further words in the stored cell, which older readers skip.
A run that really proves nothing, such as `compare` with no faults, is inconclusive. Rows across an upgrade that were not judged lead the `NOT PROVED` lines. They do not bar a pass, since no line could make them judged.

### Known problems

A problem with no entry in the lock file gives exit code 1, also in the run that writes the entry. That a rare bug hides behind a common one with the same finding stays a limit.
