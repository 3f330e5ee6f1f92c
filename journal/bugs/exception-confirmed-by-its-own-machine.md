# A sick machine confirmed its own exception

Status: fixed in 0.7.0.

Found by the cluster's simulation, once it had a worker whose jobs throw what they throw nowhere else. 33 of the first 3,000 histories broke a promise, and each of the ten that were printed had saved such a failure.

| The second witness was | Mend |
|---|---|
| Its own new runner, because every other worker had seen the seed hang and so "could not try" | A worker with as much heap and time, and a clean record, disputes it. The run ends inconclusive |
| Its own new runner, while a sound worker saw the job's real exception. The wrong one then counted as confirmed for the whole run, and failed sound seeds | Another exception on that seed disputes it too |
| Its own new runner, which threw something else than the first | Both must throw the same |
| Its former process under another name, whose last message arrived after the new one had joined | Workers send their kernel's boot id, their start and their age. Two on one machine count as two only if they overlap by that machine's own clock |

**A wrong turn.** For the second row I first loosened the invariant, since the seed fails either way. Seed 7672 of the longer sweep then showed that it does not stop at that seed. The invariant is strict again.

**Options for the last row.** Refusing messages after a goodbye was not enough, since the goodbye can be lost too. Echoing the leader's clock is exact, but delays every witness by two seconds after each election.
Taking one boot id for one witness would leave `cluster up` with none. Comparing wall clocks is safe here, because it matters only where both are the same clock.

**Cost.** With one sound worker and one whose runners always die, a job that throws on every seed is now inconclusive, where it failed. Nothing tells that from a sick worker and a hanging job.

A wrong *finding*, as from bad memory, was still saved on one worker's word [until 0.8.0](../confirming-findings.md).

**Tests.** `HistoryTest`, `SickWorkersTest`.
