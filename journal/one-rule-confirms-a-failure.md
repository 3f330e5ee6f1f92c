# One rule over executions confirms a failure

**Problem.** [The rule of 0.8.0](confirming-findings.md) tried to save a failure even when no second machine came. For that it guessed which worker was which, from boot ids, start times and the order of heartbeats, and it waited a minute. It had separate rules for exceptions and findings, six tries, four failures and four passes. Each guess had a twin:

- A sick machine that was alone for a minute [failed a right job for good](bugs/sick-machine-is-believed-alone.md).
- A witness that joined after the finder had left was taken for the finder, so the finding could lapse. A finding that came when no run had its seed was dropped.
- Two workers on one kernel were no witnesses for each other, and each election began the minute anew. A run of the fault suite stood at 0 of 12 trials.

None of that is needed, since an inconclusive run blocks a gate as a failed one does.

**The rule.** A machine has an id, and a cluster states whether it wants one witness or two. From a seed's first failure on, each execution that passes or fails is a *word*, and goes into the log. `Confirmation` is a function of those words, with no clock. It says whether a result is believed, and which machine should run the seed next.

## Choices

| Question | Chosen | What lost, and why |
|---|---|---|
| Where does the rule run? | On the leader. The state only adds words, and closes a seed in the entry that saves it | In the state machine, every later change would have to keep the old rule for old logs. And during the upgrade from 0.8.0 no failure could have been saved |
| What is a machine? | What `--machine` or `--name` says, or else [the system's id](bugs/wiped-worker-is-its-own-witness.md) | A random id in the folder makes a wiped worker a new machine. The name alone makes a renamed one new. The kernel's boot id makes all workers of `cluster up` one machine, and a rebooted one two |
| Must both witnesses use a new JVM? | One of the two | The finder's second execution would cost another cold JVM, and prove nothing more: a warm result that equals a new JVM's is no leak |
| What about a job that never gives the same digests twice? | It fails with an alarm, after two executions for each witness, if all of them fail | Always ending with only an alarm is simpler, but leaves a plainly wrong job inconclusive |
| A machine disagrees with itself, and two others agree | An alarm, which `distrust` lifts | Outvoting it would pass a job that fails now and then. A machine is asked twice only if no other is left, so in a large fleet a flaky one is still outvoted |
| Waiting failures, once their kind is confirmed | They run again, as before | Saving them from the log needs their coverage there, which is larger than the verdict |
| A cluster that has never had a second machine | It must say `witnesses 1` | Inferring that believes a sick machine that is the first to come |
| `cluster up` with no worker, and one started by hand | `cluster up` states one witness *while alone*. The leader raises that to two, for good, when two machines are there at once | At first it wanted two. Several reproducers of old bugs work that way, as a user may, and their wrong jobs would have waited five minutes to end inconclusive. A fixed one would believe a sick worker among three |

The pair that confirms a failure also serves as its recheck. So a wrong job is red, and rechecked, after two executions, where it took three.

## Keeping the log cheap

In 0.8.0 a run's row held the set of its waiting seeds, and was written again for each one. With thousands of failures at once, that is quadratic. A seed now has a row of its own, the run has a count, and each entry writes the run once. A failed run that stopped early used to drop its words, until [that proved wrong](bugs/known-ignores-unconfirmed.md).

That is by reading the code. I did not time a burst of failures on a large fleet, under either rule.

## What failed

- My first rule saved a failure once two machines had failed the seed in any way. That is sound with one sick machine. But two sick ones with different exceptions would have failed a right job that a third had passed. It is now an alarm.
- I then asked that a job which does not replay fail with one kind of finding each time. An end-to-end test's drifting job showed that its most telling finding changes with the trace, and it ended inconclusive.
- I took equal digests for agreement. An old test had two different exceptions with one trace, and one of them was saved. Claims must be equal too.
- The simulation found that a run could starve (seeds 1042 and 1674). The only second witness was on probation, got a seed that hangs everywhere, and was set aside again, for ever longer. The old rule hid that by believing the finder. Such a worker now gets a waiting failure first.

I extended the simulation after I had written the rule, and not before. It gained machines that misjudge a seed in every JVM, machines that pass every failing seed, an operator, and the promise that no right failure lapses.

Of 3,000 histories, the two above broke a promise. After their fix I ran those two and the first 500, and none did. The histories were twice as dear as before: 122 against 66 CPU-seconds for 300, on a crowded machine. A fifth of that was the rule, worked out for each idle worker at each tick, so it is now kept until a word is added. Then 500 took 93 CPU-seconds.

## What it costs

- Two machines of which one throws used to pass a right job. They now tie, and the run is inconclusive until a third comes or an operator distrusts one. The twin is a wrong job beside a machine that cannot see the bug.
- A cluster with one machine must say so once.
- A seed that fails and then passes on the only machine used to pass. It is now an alarm.

`InconclusiveQuorum`, with `Witnesses`, `RollCall`, `RecentDoubts`, `Impasse` and `Hopelessness`, stays. It decides when a lack of heap or time is saved, and that verdict is still kept for good. It now counts machines by their ids. `Contests` stays to apply logs of 0.8.0, and its rows move when the cluster's version rises.

## Tests that changed

The simulation used to demand that any run which one sound worker could finish is not abandoned, but for a throwing job. That no longer holds by design. It now allows an unconfirmed failure only where it can tell from the true executions that the machines cannot decide, and demands an answer once the operator has acted. Its check that two machines are heeded now holds across elections and faults, and for exceptions. One submission may complete as two runs only if a seed was open, and the commit had no failure, when the second was accepted. At first I waived that rule for any commit that had ever had an unconfirmed result, which a model that read the change found too wide.

`one-sick-worker` waits for "throws on machine third" in place of "throws on worker third". The fault suite states one witness when it has one real worker.

The planted mistake that forgets every worker which said goodbye was no longer caught within minutes. I take it that it used to show through an exception that a lone worker confirmed. `SickWorkersTest.twoBrokenWorkersAreNotBelievedWhileTheSoundOnesRestart` replaces it, and fails with that mistake.

## Under real faults

A short run of the fault suite had three coordinators, two real workers and six scenarios, with 135,842 verdicts saved. The five promises held. One limit of time did not: the first loss of a leader cost 3,448 ms, where 3,000 are allowed. The suite shared seven cores with other work, at a load of about 80 on 32 cores, so I cannot say whether that was the product. At that pace 500 faults would have taken over two hours, and were not run.

`rolling-upgrade` from 0.8.0 ran for 40 minutes on the same cores, and I stopped it in its replays of old seeds. By then it had upgraded three coordinators and both workers under load, killed all coordinators and wiped one. The suite's checker held 89,000 recorded events of 108 runs to its rules, and none broke. All 27 gates of the load passed, each of 37 repeated submissions kept one run, and 37 replays exited with 0. The script's own tally was lost when I stopped it, and its last steps did not run: the restart without workers, the old cases and the two restores.
