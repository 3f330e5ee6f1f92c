# The last check of 0.7.0

A model that wrote none of the code ran this on build `7c62030c`, on ten overloaded cores. Later commits are not covered.

## Reproducers

All 217 ran once. Of the 40 for this release, 37 said mended. Of the 177 older ones, 158 did. These are the other 22.

| Reproducer | What happened | A ported copy |
|---|---|---|
| `jdbc-last-commit` | Shows, as on 0.6.0: this job [heals itself](bugs/jdbc-last-commit.md) | Mended,\* with a job that commits only if it wrote rows. It fails 1 of 100, and 4 of 16 with the refusal pinned |
| `new-enum-symbol-fails-old-reader` | Its control failed 4 of 24, as on 0.6.0. That is true: it [drops a record when the registry is away](bugs/new-enum-symbol-fails-old-reader.md) | Mended.\* With that error rethrown, 24 of 24 pass |
| `build-stamp` | Did not run. Not traced | |
| `replace-resets-retention` | Timed out while the cluster stored its release. Not traced | |
| `damaged-state-is-copied` | Ended early: `may-stop` refused, as one member was out. The damaged half is unchecked | |
| `last-passed-is-not-production`, `last-passed-is-itself`, `last-passed-also-failed`, `last-passed-gets-new-environment`, `keys-count-as-another-contract`, `upgrade-flag-ignored-on-known-label`, `upgrade-case-passes-with-spec` | Use the removed flag | All mended, with `deployed` and `--upgrade-from-deployed` |
| `old-leader-passes-untested-run`, `newer-verdict-stalls-all-workers`, `upgrade-drops-set-flags` | Need 0.4.0 [beside this release](cluster-version.md) | Not ported |
| `partial-release-kept-for-good` | New workers run no new seeds of an old commit | The replay is exact. The copy expects new seeds to be inconclusive, so it checks less |
| `postgres-stores-other-values` | Shows, but [the report was wrong](bugs/h2-poses-as-the-database.md): the last digit does differ | |
| `postgres-week-starts-on-sunday` | A pass prints no locale | Mended, with the locale read from `--out` |
| `backup-name-not-synced` | A backup outgrew its 400 MB disk | Mended, on 1 GB |
| `adding-guard-empties-open-windows` | The guard refuses the restore | Mended, by the refusal's advice |
| `lookup-cure-still-loses` | Real Flink failed two jobs while stopping them | A second run, to keep the log, said mended. The first is unexplained |
| `crowd-collapse` | Answered all 28 reads with 110 workers at once, but wants a larger crowd to judge | Not run |

\* Ported and run by the release's author, and not by the tester.

## The README's commands

`./tidemark demo --port 11200` built and succeeded in a fresh clone. From the tarball, with the clone deleted, `flink-risk` passed 4 standard trials,
and `gap-duplicate` failed 13 of 20 small ones and wrote its report.

## Examples

Each had 20,000 events and 500 keys, but `flink-changelog`, which had its own size. Every trial passed.

| Example | Trials | First seed |
|---|---|---|
| `flink-changelog` | 2,000 | 1799452723000 |
| `reference`, `sliding`, `sessions`, `field-reports` | 2,000 each | 1799455078000, 1799455132000, 1799455183000, 1799455237000 |
| `flink-risk`, `flink-sql`, `flink-jdbc` | **150** each | 1799454920000, 1799454963000, 1799455011000 |

The tester's time ended there. The author then ran `flink-risk`, `flink-json`, `flink-visits`, `flink-desks` and `flink-sql` from seed 1799455700000, and each passed 2,000 of 2,000.
`flink-jdbc` takes about 4 s of a core a trial, and was stopped early. The author also took the [planted bugs' rates](rates-of-0.7.0.md).

**Not run:** the four further specs, and `./mvnw verify` by itself.

## The generator

Another model swept jobs from seed 700000 until its time ran out, and so reached 209 of the 1,000 that were planned, the last few in part.
The right jobs passed all 992 runs. Of the mutants, 818 were caught, 29 left the output unchanged, 16 were barred from passing and one was inconclusive. None that changed the output passed.
From seed 800000, 111 of 111 jobs committed the same rows on a MiniCluster.
