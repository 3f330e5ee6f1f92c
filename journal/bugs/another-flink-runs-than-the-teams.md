# Another Flink runs than the team's

Status: fixed.

Found by a model, comparing trials with real clusters. A job runs on the one patch that its host has, whatever `pipeline.flink-version` says, and a pass does not list that as assumed.

So a job that Flink's own bug breaks on an older patch passes: 1.20.0 calls a paused partition idle (FLINK-35886). And a right outer join fails on 2.3.0 for a bug that 2.3.1 mends (FLINK-40809).

**The fix.** Every result lists another host as assumed, and a table of known differences bars the verdicts that one of them can decide. [The team's Flink](../the-teams-flink.md) has the design.

**Tests.** `OtherFlinkIT`, `DifferenceTest`.
