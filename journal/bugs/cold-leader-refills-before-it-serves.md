# After a full stop, the leader refilled followers before it served

Status: fixed in 0.6.0.

Found by the fault suite on 5 coordinators. Saving resumed 12.4 s after a majority's return, where 10 are allowed. All five had been killed, and two came back on old disks.

**Wrong guesses.** I looked for a lock or a thread that saving shares with the new checks of snapshots, and found none. The rejoin gate needs only a probe's answer from an old disk.

**Cause, as far as it is known.** The leader began both transfers as soon as it was elected. It had then yet to replay its log and to meet its clients, which took 4 s in a
return of three coordinators that I traced. With a snapshot of 100 MB and no load, its replicating threads used 1.1 and 1.7 CPU-seconds in two starts with two blank followers, against at most 0.2 without.
Each receiver used about one more, and a whole plain start costs a node 5 to 7. The state of the miss had about twice as many verdicts, and its cores had [other work](../checking-the-fixes.md#two-more-runs-on-5-coordinators) too.

**Fix.** For 8 s after its own start a leader sends no snapshot of 16 MiB or more, unless nothing has committed for a second (`RefillPause`). Two followers that need one snapshot share one check of it. No check was dropped.

**Test.** `RefillPauseTest` holds the rule. It has no form that fails without the fix, since the gain is one of time. I could not time the gain at a load of 150 to 300, so only the fault suite can show it.

In a later run of that suite, with 40 MB of state, two such followers got their snapshots 3 s after the leader had begun to hear results. But that leader served only about 8 s after the kill, and the first results took 2 s more.
**So the limit is still close,** and what is left is the cold start of five JVMs and their clients' handshakes.

**Cost.** After a full stop an old or blank disk is refilled up to 8 s later. If the majority needs it, that is one second.
