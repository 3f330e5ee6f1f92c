# Which notes beside a pass can hide a wrong job

A review listed the notes that stand beside exit code 0. This is what became of each, by reading the code and its tests. Nothing more was run for this page.

| Note | Today |
|---|---|
| The job never restarted | Loss and duplicates are proved only by a restart between two records. `RecoveriesTest` and `PinnedFaultsTest` give faults nothing to act on, and they then do not count |
| No rescale | [Drawn by turns](bugs/short-run-has-no-rescale.md) |
| One recorded input waives every target | It waives only those on which it bears |
| Unreached tests of texts, joins and limits | [Drawn and owed](met-conditions.md) under a query |
| A draft copies a weak guarantee or an assumption | It drafts `exactly-once`. An assumption or [a tolerance](bugs/confirm-accepts-a-tolerance.md) needs its own edit |
| The broker's limits are granted | A job beyond them stops in plain sight, and writes no wrong row. A spec can state them |

A wrong job can still pass beside these. For each, a trial lacks something that only the team has.

| Note | What is missing | Why it does not bar a pass |
|---|---|---|
| No previous release | The jar that is deployed | A first release has none |
| `compare` checks no logic | A requirement | It is the way in, and the result says `NOT PROVED` |
| Column types follow the script | `contract.ddl`, which `init` writes | Specs of earlier releases have none |
| `main` did not find a file | The file | Libraries look for optional files all the time |
| `longest-outage: 10m` | How long production can be down | Some outage outlasts every transaction, so any bound is an assumption |

Two are still Tidemark's own. Without lineage, like rows stand for each other. And a comparison of doubles is only listed if it is missed, since right jobs differ in their last digit there.
