# Nobody was elected on disks that take seconds to sync

Status: fixed.

**Found by** a model, reading the manual's table of failures. It was then shown on real coordinators, with a preloaded library that delayed every sync by 2 s, and a paused leader.

**Cause.** A candidate waited 0.4 to 1.6 s for its votes. A voter syncs before it answers, so each answer came after the next term had begun.

**Fix.** A round now ends when its calls do. A vote is awaited for 1.2 s, plus twice what the last one took at that member or on the candidate's own disk. A voter gives a candidate the time of its own last sync before it stands itself.

| Delay of each sync | Until a read is served, of three, before | After |
|---|---|---|
| None | 1.1 s | 0.7 to 1.1 s |
| 0.4 s | 3.4 s | 3.3 s |
| 2 s | Not in 60 s | 13 to 15 s |

These are one to four tries each, on a busy machine. An election and a read take about six syncs in a row.

**A wrong guess.** Five nodes still did not serve. I took that for split votes, and had voters hold their pre-vote for one candidate, which changed nothing. The logs showed leaders being elected, and each [giving way](leader-behind-slow-link-keeps-the-lead.md) as too slow. That rule was mended, and the held pre-vote taken out.

**Cost.** If a voter dies between the pre-vote and the vote, a lost round lasts 1.2 s, where it lasted 1 s on average. Such disks still miss the promised times.

**Test.** `RaceTest.aVoteThatTakesSecondsToSyncStillElects`.
