# Bugs

A page says how the bug was found, its cause, and its status. [The known issues](../../docs/known-issues.md) are those that are open today.

## Bugs that were fixed or found in 0.10.0

- [A test of the guard depended on an order of threads](guard-test-depends-on-a-race.md)
- [A zombie's row failed a right job, though it overwrote nothing of the replay](zombie-row-that-replaced-nothing-fails.md)
- [A test of a cause ran out of time on a busy machine](cause-test-runs-out-of-time.md)
- [One pattern that matched vouched for all that its line tried](one-pattern-vouches-for-its-line.md)
- [A model that outlived a restart no longer knew its own constant](kept-model-loses-its-constant.md)
- [A new leader moved workers from run to run](new-leader-moves-the-workers.md)
- [A model's regular expression lost its flags](pattern-loses-its-flags.md)
- [The time left ignored slow seeds](time-left-ignores-slow-seeds.md)
- [A run that nobody had timed took the fleet](untimed-run-takes-the-fleet.md)
- [A failure that a cancel left unconfirmed keeps --known from exiting with 4](cancelled-failure-bars-known.md)
- [A test of deep stacks fails if the compiler is slow](deep-stack-test-depends-on-the-compiler.md)
- [An event that is stamped far ahead failed a right job with a chain of timers](far-ahead-event-cuts-a-chain-of-timers.md)
- [An interval join's records were shared even where state is copied](join-buffer-is-not-copied.md)
- [A list showed an outcome that a later leader could read otherwise](list-shows-an-outcome-before-it-is-stored.md)
- [A few endless seeds took every new worker of a small fleet](long-seeds-take-every-new-worker.md)
- [Another team could read a run's --set values](other-team-reads-set-values.md)
- [A query had no limit of work, and `CUMULATE` cost it a row for each window](query-has-no-limit-of-work.md)
- [A request's id that another team had used gave a 500](reused-id-of-a-team-answers-500.md)
- [A sick machine turned a right commit red through a wrong one](sick-machine-fails-a-right-commit.md)
- [A submit just after a distrust began a second run for nothing](submit-after-a-distrust-runs-twice.md)
- [Ten flaky workers can make a right seed inconclusive for good](ten-flaky-workers-are-believed.md)
- [Two trusted machines disagreed, and the run passed](trusted-machines-disagree-with-no-alarm.md)
- [Concurrent checkpoints outlasted a transaction, and the job passed](concurrent-checkpoints-outlast-the-transaction.md)
- [A JSON output beside an Avro input is read as text](json-output-of-an-avro-job-fails.md)
- [Timers that never end pass, if only a guessed span shows them](loop-in-a-guessed-span-passes.md)
- [A script with the wrong bound of an interval join passes](query-join-bound-passes.md)
- [An interval join passes with no guard on its partner](unguarded-partner-of-a-join-passes.md)
- [An interval join of ten seconds passes with no guard](unguarded-short-join-passes.md)
- [A named guard let a filter by CURRENT_WATERMARK drop a replay](guard-lets-current-watermark-drop-a-replay.md)
- [A weak sink's listed duplicates kept the gate red](listed-duplicates-never-exit-with-4.md)
- [A machine that had been off since the upgrade could not be distrusted](machine-from-before-the-upgrade-is-unknown.md)
- [An old commit under a new label turned the list of pipelines green](relabelled-old-commit-counts-as-newest.md)
- [A second bug with one kind of finding reached no other commit](second-bug-of-one-kind-has-no-row.md)
- [A short timer vouches for a long one that clears the same map](short-timer-vouches-for-a-long-one-in-a-map.md)
- [A job that forgets a quiet key by reading the clock passes](total-forgotten-by-the-clock-passes.md)
- [A follower could not seal while clients wrote, or just after an election](writes-keep-a-follower-from-sealing.md)
- [A commit that changes its contract passes with misread state](changed-contract-hides-broken-state.md)
- [A draft of stages passes a job that loses its state](draft-of-stages-passes-lost-state.md)
- [A gate with `--known` took longer after every nightly run](known-gate-downloads-every-night.md)
- [A limit on a product that is one too high passes](limit-on-a-product-one-cent-off.md)
- [A few seeds are executed over three longer spans that gain nothing](longer-spans-repeat-a-stalled-seed.md)
- [Two dozen small stages make loading a spec take minutes](many-stages-stall-the-scene-search.md)
- [A script that miscounts nulls passes](null-without-a-test-passes.md)
- [A schema version that the recording lacks goes untested](recording-without-a-version-passes.md)
- [A script can fail against its own text](script-fails-its-own-text.md)
- [No trial need merge two sessions under a query](session-merge-is-never-asked-for.md)
- [With unaligned checkpoints, an upgrade is tried only by savepoint](unaligned-upgrade-is-only-tried-by-savepoint.md)
- [A wrong limit passes behind a recording](wrong-limit-behind-a-recording.md)
- [A wrong pattern passes beside a model](wrong-pattern-beside-a-model.md)
- [A class loader over the job's own jar did not see its files](a-class-loader-over-its-own-jar.md)
- [A parser could not open a resource by its URL](a-parser-could-not-open-a-resource.md)
- [A release added a topic under the same timeline, and passed](added-topic-keeps-its-timeline.md)
- [A wait for an executor never timed out, and its queue never rejected](an-executor-never-timed-out.md)
- [An autoscaled pool never gave a small gate its second witness](autoscaled-pool-has-no-witness.md)
- [A backfill that stops where it starts passed](backfill-that-reads-nothing-passes.md)
- [One cancel ran every coordinator out of heap, and again at each restart](cancel-with-waiting-runs-kills-the-cluster.md)
- [A chain lost a backlog at its reader's second window, and passed](chain-loses-at-a-second-window.md)
- [The chart added a team's node labels to its own](chart-keeps-its-own-node-label.md)
- [A local cluster that was cut to one worker never failed a job](cluster-cut-to-one-worker-never-fails.md)
- [The deployed release lost the stamps that its spec kept](deployed-release-loses-its-keep.md)
- [A disputed pass was saved after a cancel](disputed-pass-is-saved-after-a-cancel.md)
- [A distrust left runs green on that machine's word, and turned others green](distrust-leaves-a-pass.md)
- [An as-of join that dropped late partners passed small runs](dropped-late-partner-passes.md)
- [A success file that comes before its partition's rows passed](early-success-file-passes.md)
- [The end of a trial was quadratic in its checkpoints](end-of-trial-is-quadratic-in-checkpoints.md)
- [A result's example was whichever seed was saved first](example-depends-on-the-order-of-saving.md)
- [A failed rollback asked for uids that the job had](failed-rollback-gets-the-wrong-cure.md)
- [A failed upgrade said that the business logic was not checked](failed-upgrade-says-logic-was-not-checked.md)
- [A saved failure was forgotten, or did not reach a commit that has it](failure-does-not-reach-an-alike-commit.md)
- [A failure counted against a commit that does not have it](failure-reaches-a-commit-without-it.md)
- [A finding about an upsert expected another key's row](finding-expects-another-keys-row.md)
- [A member that was declared gone took part as soon as it woke](gone-member-returns-without-a-start.md)
- [A named guard let SQL drop a replay, and misread jobs that the Table API submits](guard-lets-sql-drop-a-replay.md)
- [The guard stopped a job for good after a side input had ended](guard-stops-job-at-the-end-of-time.md)
- [A guarded join failed after one of its inputs was idle](guarded-join-fails-after-idleness.md)
- [A guessed span cost a right job its verdict](guessed-span-stops-a-right-job.md)
- [A right job that moves a row to another Iceberg partition failed](iceberg-row-that-moves-fails.md)
- [`init` wrote no draft for a job that writes to Iceberg](init-dead-end-for-iceberg.md)
- [`init` ignored `--schema` for a script](init-ignores-a-scripts-schema.md)
- [The last value of each kept key could not pass](last-value-of-a-kept-key.md)
- [The late output of an interval join needed no row](late-output-of-a-join-is-never-owed.md)
- [A leader whose state hung stayed in office for a minute](leader-with-a-hung-state-stays.md)
- [A changed library ran the leader out of heap, or kept a submit from being answered](library-bump-kills-the-leader.md)
- [A listed problem hid a failed scene](listed-problem-hides-a-scene.md)
- [A listed problem in one output kept the others from being compared](listed-problem-skips-other-checks.md)
- [A right run was held to a fiftieth of the fleet as a loop](long-step-starves-a-right-run.md)
- [A lookup's cache that is never refreshed passed](lookup-cache-never-refreshed.md)
- [A model made the same mistake of order as its job](model-shares-the-jobs-reordering.md)
- [Lookups that always throw on a real MySQL passed](mysql-lookup-that-always-throws-passes.md)
- [A narrow key made each size another build](narrow-key-makes-each-size-a-build.md)
- [The nightly examples were refused beside an upgrade gate](nightly-example-is-refused.md)
- [With nightly seeds, a listed problem never exited with 4](nightly-seeds-never-excuse-a-listed-problem.md)
- [An old copy of the secrets could found a second cluster](old-copy-of-secrets-founds-again.md)
- [A right job with MySQL's driver 8.0.22 failed, and its wrong twin passed](older-mysql-8-driver-fails-right-job.md)
- [An older release's run gave up before its pool had started](older-release-gives-up-before-its-pool-starts.md)
- [No checkpoint fell inside a short split of a job's own source](own-source-is-never-saved-inside-a-split.md)
- [The oracle's spill ended a trial, and the job was told to write less](own-spill-is-blamed-on-the-job.md)
- [A run read as a pass just as its failure was confirmed](pass-shows-while-a-failure-is-confirmed.md)
- [The list of pipelines showed a broken one as green](pipelines-page-shows-a-broken-pipeline-as-green.md)
- [A job whose rules never end, and so hold back every window, passed](preloaded-source-need-not-end.md)
- [A sink with no delivery guarantee passed, if its output had few rows](rare-output-with-a-weak-sink-passes.md)
- [A job that is right only with `setParallelism(1)` passed in reactive mode](reactive-mode-widens-a-single-task.md)
- [A job that drops every record while the registry answers 503 passed](registry-never-answers-503.md)
- [A job that renamed its output's Avro record passed](renamed-avro-record-passes.md)
- [A job that gives up 30 seconds into an outage passed](restart-limit-never-meets-an-outage.md)
- [A sink that swallows a refused commit in its restore passed half of its runs](restore-that-swallows-a-refused-commit.md)
- [No copy of a sample had the sample's keys](sample-copies-lose-its-keys.md)
- [A draft left all copies on the sample's day](sample-freezes-the-date.md)
- [A sample's copies were all spelled in UTC](sample-loses-its-offset.md)
- [A time that was not ISO 8601 was taken for a string](sample-with-fix-times.md)
- [Copies put fills before their orders](samples-put-fills-before-orders.md)
- [A script's draft made up its table in silence](script-draft-lacks-its-table.md)
- [A second SIGTERM during a start lost the seal](second-stop-loses-the-seal.md)
- [A run passed without the seed that would decide](short-run-lacks-the-deciding-seed.md)
- [A sink that drops a row at any error on a live connection passed](sink-that-skips-on-a-database-error-passes.md)
- [Sleeps on an executor took no time](sleeps-on-an-executor-took-no-time.md)
- [An upgrade after which a topic is never read again passed](source-that-had-ended-is-never-read-again.md)
- [A stopped seed went to one worker after the other, and the run said that none was there](stopped-seed-tours-the-fleet-in-turn.md)
- [Two witnesses that ran out of heap erased a failure](time-outs-erase-a-failure.md)
- [A timer that cleared state too soon passed at any number of trials](timer-that-forgets-passes.md)
- [Work that went on was called an endless loop](timers-of-one-watermark-count-as-a-loop.md)
- [A job that tolerates failed checkpoints for longer than its transactions live passed](tolerated-checkpoints-outlast-the-transaction.md)
- [An unreleased change forked the replicas during an upgrade from 0.9.0](upgrade-from-0.9.0-forks-the-replicas.md)
- [An upsert by id hid that the job read aborted records](upsert-by-id-hides-aborted-records.md)
- [An upsert hid that its source had skipped records](upsert-hides-an-early-loss.md)
- [A query with 150 conditional sums could not be loaded](wide-query-cannot-be-loaded.md)

## Bugs that were found in 0.9.0

- [A comparison's finding did not name an aborted read](comparison-names-no-aborted-read.md)
- [Another Flink runs than the team's](another-flink-runs-than-the-teams.md)
- [A Java record inside another type, or in state, passed for Flink 1.18](nested-record-passes.md)
- [A launcher hid why the main method failed](launcher-hides-cause.md)
- [Another job's SQL in the jar refused a job on the team's own Flink](unused-sql-class-refuses.md)
- [A hint at the end of a statement was dropped](last-hint-is-dropped.md)
- [A draft took tables for logs, and replaced JDBC sinks](draft-ignores-what-connectors-know.md)
- [A right job fails if it relies on each key's life cycle](keys-have-no-life-cycle.md)
- [Four small bugs of drafts and recordings](small-bugs-of-drafts.md)
- [A list of known problems hid a failure that waited for a witness](known-ignores-unconfirmed.md)
- [A failure did not reach the commits that were there before it](late-failure-does-not-reach-back.md)
- [Chosen seeds passed with no trial of the real Kafka reader](chosen-seeds-all-take-shortcuts.md)
- [A run passed with no clean recheck after a cancel](late-warm-copy-ends-the-clean-recheck.md)
- [A job that reads a manifest's stamp as of a map passes](manifest-get-is-not-refused.md)
- [A script that mishandles nulls passes if its query tests an expression for them](null-test-on-an-expression-draws-no-null.md)
- [A failure that was reported just as its machine was distrusted kept its run open](word-after-distrust-keeps-run-open.md)
- [The fault suite held real runs to seeds that 0.9.0 no longer gives them](fault-suite-asks-for-no-scene-seed.md)
- [A worker whose data folder is wiped confirms its own failure](wiped-worker-is-its-own-witness.md)
- [A recording in seconds was read as January 1970](recording-in-seconds-passes.md)
- [A script that loses a lower bound of 0 on a `DECIMAL` passes](scripts-decimal-is-never-negative-in-a-scene.md)

## Bugs that were open in 0.8.0

- [A script's changed idle time-out becomes its contract](changed-idle-time-out-is-adopted.md)
- [A node that is cut off shows its metrics and status to a revoked token](cut-off-node-shows-its-status.md)
- [A sick worker that has left ties every run of a commit](departed-sick-finder-blocks-every-run-of-commit.md)
- [A run of under seven trials from a chosen seed can pass with no rescale or outage](few-trials-miss-a-fault.md)
- [Wiped founders with old settings start an empty cluster](founders-with-old-settings-start-empty.md)
- [The guard drops a few events if a schema or a file moves their times back](guard-misses-shift-outside-the-code.md)
- [Before sessions, the guard drops events that an unseen change moves back by under 15 minutes](guard-misses-small-shift-before-sessions.md)
- [A join that loses its LOWER passes](join-that-loses-its-lower-passes.md)
- [A right `LN`, or a `POWER` of a decimal, differs in its last bit](ln-differs-in-its-last-bit.md)
- [A static passes under a lock that guards too little](lock-that-guards-too-little-passes.md)
- [Sizes of 0.7.0 that are numbers are split if each had its own rebuild](numbered-sizes-of-rebuilds-are-split.md)
- [During an upgrade, a leader of 0.7.0 gives a run its lost pass back](outcome-flips-with-the-leader-mid-upgrade.md)
- [A race in the last rows of a very large table passes](races-in-a-large-tables-last-rows.md)
- [A race on a known library's static field passes](races-in-a-librarys-statics.md)
- [A rare bug hides behind a listed one of its kind](rare-bug-hides-behind-listed-one.md)
- [An upgrade is inconclusive if neither release runs on the other's records](releases-with-no-common-world.md)
- [A script's draft can choose a key that is null in its sample](script-key-is-null-in-its-sample.md)
- [A script without agreed tables follows its own mistakes](script-without-agreed-tables-passes.md)
- [A wrong short timer can hide behind a long one](short-timer-hides-behind-a-long-one.md)
- [A sick machine is still believed alone in some cases](sick-machine-is-believed-alone.md)
- [Skipping or filtering rows fails if only an ignored field could show a mistake](skipping-fails-if-only-ignored-fields-change.md)
- [A wrong date for the event time, or a lost ABS of a total, passes](some-dates-and-signs-are-not-drawn.md)
- [A wrong limit passes behind some ranks of all keys, or past a lookup's 16th row](some-limits-are-not-aimed-at.md)
- [Behind a join, stragglers make the guard give up a sound watermark](sorted-stragglers-refute-sound-watermark.md)
- [Some standard trials do not fit 512 MiB](standard-trial-outgrows-512-mib.md)
- [A static table that each task loads anew is called racy](table-that-each-task-loads-is-called-racy.md)
- [After a full stop, all can wait for the member that was removed last](unapplied-last-removal-is-waited-for.md)

## Bugs that were fixed in 0.8.0

- [In a chain, a transaction that later aborted held back no rows](aborted-transaction-holds-back-no-rows.md)
- [`cluster add` beside a dead member stalls if the newcomer restarts](add-beside-a-dead-member-stalls.md)
- [A guarded job that added a topic was told to add its guard](added-topic-is-told-to-add-its-guard.md)
- [A main method that dies once its topic exists passed](admin-creates-a-topic-that-exists.md)
- [A build with a determinism alarm passes at a smaller size](alarm-counts-at-one-size-only.md)
- [An alarm now and then names no event](alarm-loses-its-event.md)
- [Any team can take the name of a pipeline's mutants](any-team-claims-mutants.md)
- [Any wait flushed all of a producer's records](any-wait-flushes-the-producer.md)
- [An asynchronous appender broke replay](async-logging-breaks-replay.md)
- [Asynchronous state never expired](async-state-ttl-ignored.md)
- [Commits with an "@" in their names were taken for sizes of one](at-sign-merges-commits.md)
- [A recorded amount of 32230.93 was played as 1.50](avro-decimals-misread.md)
- [A table's own Avro schema and encoding were ignored](avro-options-of-table-ignored.md)
- [The guard gave a sound job's watermark up before sessions](backlog-refutes-a-sessions-watermark.md)
- [A backup to a full disk blames the coordinator](backup-blames-coordinator-for-local-disk.md)
- [A backup on a dead connection waits twelve hours](backup-waits-twelve-hours.md)
- [A command that could not be parsed left green reports](bad-flag-leaves-green-reports.md)
- [No well-formed record had a bad value](bad-time-in-sound-json-passes.md)
- [A job that batched, and split only some updates, passed](batch-with-some-split-updates-passes.md)
- [A mirror that writes in batches fails as a split update](batched-mirror-fails-as-split-update.md)
- [Pairs of another key counted for a join's bound](bound-counted-by-input-key.md)
- [An output that was bound to a topic was still a topic itself](bound-topic-keeps-its-old-name.md)
- [A wrong threshold passed behind a top-N](boundary-behind-a-top-n-passes.md)
- [Another branch's watermarks fail a right job](branch-watermarks-fail-right-job.md)
- [Late rows that are not JSON passed under `format: json`](broken-json-in-copied-output-passes.md)
- [A bucket from 0 made counts negative, and a right script divided by zero](bucket-from-zero-draws-negative-counts.md)
- [A commit passes on other seeds beside the finding of a cancelled run](cancel-leaves-finding-undecided.md)
- [An operator that could not grow kept all others from growing](capped-operator-stops-all-scale-ups.md)
- [A mended case failed under faults that its spec turns off](case-fails-under-faults-that-spec-turns-off.md)
- [A saved case replayed the old script after it was mended](case-keeps-the-old-script.md)
- [A saved case passed while its bug was still there](case-passes-with-its-bug.md)
- [A write that copied an id from PostgreSQL's catalog could not replay](catalog-id-does-not-replay.md)
- [A catch that swallowed a chained `FileSink`'s errors passed](catch-around-file-sink-passes.md)
- [A large static table nearly stopped the trials](census-stalls-large-static-table.md)
- [A chain hid the aborted rows of a transactional upsert topic](chain-hides-aborted-upserts.md)
- [A topic that was keyed by another field spread the reader's keys unseen](chain-keyed-by-another-field-passes.md)
- [A chain passed though its reader misread every row](chain-misfit-passes.md)
- [A right chain over lines of text failed](chain-of-text-lines-fails.md)
- [Two scripts that shared no topic passed as a chain](chain-passes-on-another-topic.md)
- [A chain passed although its writer had renamed the column that its reader sums](chain-renamed-column-passes.md)
- [A right chained job's runs without faults differed in their last rows](chained-log-idles-before-its-end.md)
- [State that was lost quietly went unseen if the contract changed too](changed-contract-hides-lost-state.md)
- [The deployed jar was held to the new commit's model](changed-model-fails-the-deployed-jar.md)
- [The guard's restart did not bring back old events that came before a checkpoint](checkpoint-defeats-guards-restart.md)
- [Clean rechecks lengthened a run's tail](clean-rechecks-lengthen-the-tail.md)
- [Processing time never moved within a call](clock-never-ticks-within-a-call.md)
- [A misused producer did not fail as Kafka's does](closed-producer-has-other-words.md)
- [`cluster up` gave its workers an option that is gone](cluster-up-keeps-removed-flag.md)
- [Rows that were minutes late passed if timers were rounded to seconds](coalesced-hold-passes.md)
- [A column that only some rows had passed](column-missing-from-some-rows.md)
- [A wrong threshold passed behind a log if ordinary generated events met it](common-threshold-passes-behind-a-log.md)
- [A join's bound that was a second short passed behind a recording](short-bound-passes-behind-a-log.md)
- [Rows that are not in their schema's format pass under compare](compare-passes-unreadable-rows.md)
- [A query took any computed event time for an alias](computed-event-time-misread.md)
- [A query's `CONCAT_WS` left a separator before a last null](concat-ws-trailing-null.md)
- [`confirm` accepted a drafted tolerance with all the other lines](confirm-accepts-a-tolerance.md)
- [A bare `confirm` accepted a tolerance for floats](confirm-accepts-float-tolerance.md)
- [The shipped containers ran jobs with no isolation](containers-run-jobs-unisolated.md)
- [Four counters told a job what its runner had run before](counters-outlive-a-trial.md)
- [A crash loop was blamed on a fault's exception](crash-loop-blames-a-faults-exception.md)
- [Killed commands left secrets behind, and errors blamed the wrong thing](credential-leftovers-and-messages.md)
- [An empty text in CSV files failed a right script](csv-empty-string-fails.md)
- [A sink of CREATE TABLE AS was not held to contract.ddl](ctas-sink-is-not-held-to-ddl.md)
- [A leader that is cut off denies a commit](cut-off-leader-denies-a-commit.md)
- [With two of five dead, a `replace` that was cut short cannot be repeated](cut-replace-of-five-cannot-be-repeated.md)
- [A restore that was killed cannot be repeated](cut-up-restore-cannot-be-repeated.md)
- [A daily log file shifted the job's random numbers](daily-log-file-breaks-replay.md)
- [A damaged Avro record is a sound one of an older version](damaged-avro-is-an-older-version.md)
- [A damaged JDK patch refused a right job](damaged-patch-refuses-right-job.md)
- [A damaged spill file failed a right job for good](damaged-spill-fails-right-job.md)
- [The dashboard's token read the default team's jars](dashboard-token-reads-default-teams-jars.md)
- [Successive transactions got the same `now()`](database-clock-stands-still.md)
- [`>` passed for `>=` against a date](date-limit-never-met.md)
- [A migration in contract.ddl was ignored](ddl-file-ignores-later-statements.md)
- [Another partitioner, or another path in a URL, passed](ddl-options-not-compared.md)
- [`declare-gone` presents a retired key](declare-gone-picks-retired-key.md)
- [A commit that deleted a removed input's codec was inconclusive](deleted-codec-bars-the-upgrade.md)
- [Deleting a draft's remark forgets a saved failure](deleted-remark-forgets-saved-failure.md)
- [A deployed revision loses its other sizes](deployed-commit-loses-other-sizes.md)
- [A gate upgraded from whichever size sorted first](deployed-picks-first-size-by-name.md)
- [A deployment forgot a saved failure](deployment-forgets-saved-failure.md)
- [A leader without a majority lists the workers, and what they run](deposed-leader-lists-workers.md)
- [Failures that all differed could raise no alarm](differing-failures-raise-no-alarm.md)
- [The guard's digest broke a decoder's class by initializing it too early](digest-poisons-a-decoders-class.md)
- [A price that was cut to a float passed](double-cut-to-float-passes.md)
- [One `confirm` turns all that a draft leaves unchecked into the contract](draft-copies-mistakes.md)
- [A sink that forgot `EXACTLY_ONCE` passes its own draft](draft-copies-weak-guarantee.md)
- [A job that cleans a field before its window failed its own draft](draft-fails-job-that-maps-before-window.md)
- [A job with a float failed its own draft](draft-fails-job-with-a-float.md)
- [A draft hid a roll-up that counts twice](draft-hides-roll-up-that-counts-twice.md)
- [A draft lost `rows: any` for a window that needs it only when it is busy](draft-loses-rows-any.md)
- [Drawn dates overflowed a right sum of durations](drawn-dates-overflow-a-sum.md)
- [A script that forgot ABS, or a test for negative amounts, passed](dropped-abs-passes.md)
- [A script that forgot a code narrowed its own input](dropped-code-passes.md)
- [A query's boundary counted as met by an event that the query drops](dropped-event-meets-a-boundary.md)
- [A script that forgot UPPER and TRIM passed](dropped-upper-passes.md)
- [A lost LOWER or TRIM still passed on a key, and in an Avro string](dropped-upper-still-passes.md)
- [An election forgets a finding that waits for its witness](election-forgets-withheld-finding.md)
- [An empty loop that waited for a send never ended](empty-loop-on-a-send-hangs.md)
- [An endless job with no `finish()` failed at the input's end](end-of-input-fails-endless-job.md)
- [A column of epoch seconds failed its own query](epoch-column-fails-own-query.md)
- [One test for equality shrank a column to three values](equality-test-shrinks-column.md)
- [The run of a job that does not replay was abandoned](erratic-jobs-run-is-abandoned.md)
- [An error sends a name of 7 MB back](errors-echo-huge-names.md)
- [A window with an evictor was told to use a model, which is refused](evictor-is-told-to-use-a-model.md)
- [A data folder that already exists stays readable to all](existing-data-folder-stays-readable.md)
- [`explain` blamed `hashCode` for a wrong key](explain-blames-hashcode-for-wrong-key.md)
- [Exports lacked the records' keys](exports-lack-record-keys.md)
- [A failed commit passed in the middle of an upgrade](failed-commit-passes-mid-upgrade.md)
- [Content that had failed ran out of runs](failed-content-runs-out-of-runs.md)
- [A rebuild that failed passes under a new label](failed-rebuild-passes-under-new-label.md)
- [A failed run turned green when the size that had failed expired](failed-run-turns-green-when-other-size-expires.md)
- [A failure from before the upgrade did not reach a new label](failure-from-before-upgrade-is-not-shared.md)
- [Right watermarks fail before a ChangelogNormalize](false-bad-watermark.md)
- [The fault suite forbade a failure to wait for its witness](fault-suite-forbids-second-witness.md)
- [Rows that were left in `_temporary` counted as committed](file-in-hidden-folder-counts-as-committed.md)
- [A `FileSink`'s folders were no columns](file-sink-folder-unchecked.md)
- [A generated text was too long for its column](filler-text-too-long.md)
- [A filter inside the window's function failed under stages](filter-in-window-function-fails-under-stages.md)
- [A filter inside the window's function fails](filter-in-window-function-fails.md)
- [A finding that comes after its seed's pass is dropped](finding-behind-a-pass-is-dropped.md)
- [A job passed whose rows depended on a static flag of another file](flag-read-in-another-file-passes.md)
- [One pipeline's time zone reached another's verdict](flinks-commons-leak-between-pipelines.md)
- [Flink 1.20's Commons Text did not link](flinks-commons-text-does-not-link.md)
- [Tasks got the date parser that main made in 2003](flinks-date-format-keeps-mains-century.md)
- [Flink's Guava kept an enum of an earlier trial](flinks-guava-keeps-old-enum.md)
- [Flink's Jackson ignored the trial's locale](flinks-jackson-ignores-the-locale.md)
- [A float in the input spoilt the draft](float-in-the-input-spoils-the-draft.md)
- [A jar that had lost its folders got the earlier build's pass](folder-entries-are-no-content.md)
- [A query that filters by a folder's column fails a right job](folder-named-in-where-fails-right-job.md)
- [A follower redirects a wrong password](follower-redirects-a-wrong-password.md)
- [A forgotten deduplication passed when the totals were ignored](forgotten-dedup-passes.md)
- [A contract with formulas was barred as one that proves nothing](formulas-count-as-proving-nothing.md)
- [A script differed from the tables that `init` had just copied from it](fresh-draft-differs-from-its-own-url.md)
- [A frozen coordinator's time counts towards retention](frozen-time-counts-as-retention.md)
- [A gate waited for a long run of the same content](gate-waits-for-long-run-of-same-content.md)
- [A commit expires seconds after its gate passed](gated-commit-expires-for-good.md)
- [A replacement that was given up removes a member later](given-up-replace-removes-member-later.md)
- [No two keys read alike when their parts were joined](glued-key-passes.md)
- [A short run missed that the guard forgets its watermark behind a topic pattern](guard-behind-pattern-passes-unwarned.md)
- [With chaining off, the guard chained earlier sinks, and a source lost its state](guard-chains-earlier-sinks.md)
- [The guard took away a window's maximum parallelism](guard-drops-max-parallelism.md)
- [The guard missed ordinary changes of a timestamp assigner](guard-misses-changed-assigner.md)
- [The guard dropped events if a decoder that only Jackson calls moved their times back](guard-misses-decoder-that-a-library-calls.md)
- [The guard dropped a few events if a new decoder moved their times back](guard-misses-shift-outside-the-assigner.md)
- [The guard missed a shift back in time that left some records ahead](guard-misses-small-shift-of-time.md)
- [The guard dropped a topic that was added behind a `HybridSource`](guard-misses-topic-of-hybrid-source.md)
- [A guarded job with `readFile` was refused](guard-parts-file-monitor-from-reader.md)
- [Two of the guard's refusals gave advice that could not be followed](guard-refusals-advice-fails.md)
- [The guard kept a job from starting if its decoder called a large library, such as fastjson2](guard-stalls-main-on-third-party-library.md)
- [With sessions, a fixed job id or at-least-once checkpoints, the guard dropped a deployment's old events](guard-stop-is-off-for-some-jobs.md)
- [The guard stopped a job whose window would have counted every record](guard-stops-job-that-drops-nothing.md)
- [A newer guard changed the ids within an earlier sink](guard-upgrade-loses-sinks-state.md)
- [A guard with no window after it could stop a sound job](guard-without-window-stops-sound-job.md)
- [A guarded job lost events in a rescale from an unaligned checkpoint](guarded-job-loses-events-in-unaligned-rescale.md)
- [A right copy failed on a text that ends in half an emoji](half-an-emoji-fails.md)
- [A watermark that waited whole half hours too long passed under a query and `compare`](half-hour-lag-passes.md)
- [On a small disk, a restart while the release is stored stops runs for ten minutes](half-kept-release-blocks-all-runs.md)
- [A pipeline's mutants stayed with its old team](handover-leaves-mutants-with-old-team.md)
- [A jar with too short a bound on disorder passed under a query](hasty-watermark-of-a-jar-passes.md)
- [A header's name was misread beside binary bytes](header-name-misread-beside-binary.md)
- [A deduplication in a plain `HashSet` passed with hourly windows](heap-dedup-passes-with-hourly-windows.md)
- [A heap too small to load a job gave the exit code of a wrong spec](heap-too-small-to-load-is-bad-input.md)
- [The guard held old records until the heap was gone](held-burst-exhausts-heap.md)
- [A held record with the id 0 could not be followed](held-record-with-id-zero.md)
- [The guard lost the records that it held if an idle job ended](held-records-lost-when-idle-job-ends.md)
- [Rows that are all held for three to four minutes pass](held-rows-pass.md)
- [A private helper under its callers' lock was called racy](helper-under-its-callers-lock-is-called-racy.md)
- [A private helper passed under a lock that did not guard it](helper-under-no-shared-lock-passes.md)
- [Rows that were left two folders under `_work` counted as committed](hidden-folder-two-up-passes.md)
- [A sink on HikariCP got no verdict with MySQL](hikari-on-mysql-is-never-judged.md)
- [A sink on HikariCP spun until the watchdog ended it](hikari-pool-spins.md)
- [Held rows passed under a query of sessions, running totals or as-of joins](hold-passes-under-other-queries.md)
- [A very deep type crashed the command, and a huge script stalled it](huge-script-overflows-the-stack.md)
- [A changelog into Iceberg never passed](iceberg-changelog-never-passes.md)
- [A repeated Iceberg commit that changed nothing failed](iceberg-idempotent-upsert-fails.md)
- [An upgrade to another catalog of one server passed](iceberg-upgrade-to-another-prefix-passes.md)
- [The wait at a trial's end made held rows late](idle-wait-at-the-end-makes-rows-late.md)
- [Generated ids always rose](ids-always-rise.md)
- [An ignored field, or a session, failed a job that skips or filters](ignored-field-fails-other-habits.md)
- [State that Flink refuses to restore is restored](incompatible-avro-state-restores.md)
- [`init` saw a crash on late events, and drafted a contract without them](init-drops-a-crash-on-late-events.md)
- [`init`'s draft sent no null](init-drops-null.md)
- [`init` left a lookup's table out of the agreed tables](init-omits-lookup-table.md)
- [A test of an inquest's alarm rested on the order of trials](inquest-test-rests-on-order.md)
- [An interval as long as the zone's offset was taken for a change of zone](interval-taken-for-zone-offset.md)
- [A copied time with the offset +0000 failed](iso-offset-without-colon-fails.md)
- [A JDBC address could name another schema](jdbc-schema-in-url-ignored.md)
- [No trial batched the upserts of a JDBC sink](jdbc-upserts-are-never-batched.md)
- [A hostile job could signal its worker's processes](job-can-signal-its-worker.md)
- [An isolated job could read other teams' jars](job-sees-other-teams-jars.md)
- [A join that never matched counted as proved](join-never-finds-partner.md)
- [JSON in UTF-16, or with a member twice, passes](json-in-utf16-passes.md)
- [A list's items were never found in a recorded or chained record](json-list-items-not-read.md)
- [A name in JSON is taken for the machine's time](json-literal-taken-for-today.md)
- [JSON that named its type twice was malformed](json-with-a-repeated-type-fails.md)
- [JUnit found no Table API in a folder of classes](junit-finds-no-table-api-in-classes.md)
- [In parallel, JUnit failed a right job](junit-parallel-fails-right-job.md)
- [A rerun in JUnit passed a spec that no trial had tested](junit-rerun-passes-untested-spec.md)
- [JUnit skipped the cases in a subfolder](junit-skips-cases-in-subfolders.md)
- [A job whose rows Kafka 4 refuses passed](kafka-4-refuses-future-timestamps.md)
- [A kept hash was worked out again for each record](kept-hash-is-walked-for-each-record.md)
- [With `--known`, an unchanged job was called worse](known-calls-unchanged-job-worse.md)
- [Some equal collections and annotations still hashed apart](large-collections-hash-apart.md)
- [Aborted lines at the end of a recorded partition were not played](last-aborted-lines-are-dropped.md)
- [Late rows with negated amounts pass](late-output-values-not-compared.md)
- [A late copy of `team set` undid a later one](late-team-set-undoes-a-later-one.md)
- [A join that releases several records at once never passes](latest-join-that-waits-never-passes.md)
- [A leader behind a slow link keeps the lead](leader-behind-slow-link-keeps-the-lead.md)
- [A leader whose disk hangs keeps the lead for 20 s](leader-with-hung-disk-keeps-the-lead.md)
- [A leak that spared the first seed passed a wrong job](leak-spares-first-seed.md)
- [A failure that a leak caused was dropped with no alarm](leaks-failure-raises-no-alarm.md)
- [A length of time in a formula, or behind a subquery's name, was no target](length-in-a-formula-passes.md)
- [A library's deep recursion could pass warm and overflow cold](library-recursion-is-not-counted.md)
- [A wrong limit passed behind a top-N of all keys](limit-behind-a-top-n-of-all-keys-passes.md)
- [A job that was wrong exactly on a limit passed, if its model kept one total over all keys](limit-on-all-keys-total-passes.md)
- [A pipeline behind a link was skipped](linked-pipeline-is-skipped.md)
- [A listed kind of finding hid a new bug](listed-kind-hides-new-bug.md)
- [With `--known`, a bug in another output hid behind a listed one](listed-output-hides-another.md)
- [With `--known`, another size's unfinished trials were excused](listed-problem-hides-crash-in-other-run.md)
- [A listed problem hid a failure that another run had saved](listed-problem-hides-saved-failure.md)
- [A listed problem hid that no trial could finish](listed-problem-hides-unfinished-trials.md)
- [A listed problem that only another run had met exited with 1](listed-problem-in-other-run-exits-1.md)
- [A listed problem upstream let a job through that never ran](listed-upstream-problem-leaves-job-unrun.md)
- [A query in a local zone was not refused](local-zone-not-refused.md)
- [With `--known`, a rare listed problem could grow far worse](lock-misses-far-harder-strike.md)
- [A lock that was taken twice counted as none](lock-taken-twice-is-no-lock.md)
- [A lone node forgets verdicts if its log is cut](lone-node-forgets-cut-log.md)
- [Sixteen long lists at once kill the leader](long-lists-kill-coordinators.md)
- [A long run expires as it ends](long-run-expires-as-it-ends.md)
- [The manual left out that a new retention needs a restart](longer-retention-waits-for-restart.md)
- [No event asked for a looked-up id](lookup-ids-never-asked-for.md)
- [Under compare, an upgrade that lost its state could pass](lost-state-passes-from-deployed-under-compare.md)
- [A bad escape or tag in a spec crashed the command](malformed-input-crashes-the-command.md)
- [A trial with many wrong rows took minutes to judge](many-wrong-rows-stall-the-judge.md)
- [`max-ahead` was measured against the same wrong clock](max-ahead-trusts-producers-stamp.md)
- [Late rows passed behind `filter: unknown`](max-delay-ignored-behind-unknown-filter.md)
- [A second output took away a `max-delay`](max-delay-ignored-beside-second-output.md)
- [A member that has restarted can still count as stopped](may-stop-outlives-restart.md)
- [An assigner after a shuffle passed, though a rescale from an unaligned checkpoint makes it drop events](merged-backlogs-pass.md)
- [Mini-batches beside a window fail as bad watermarks](mini-batch-fails-as-bad-watermark.md)
- [Rows that come 15 minutes before their model's timer pass](model-early-timer-passes.md)
- [A mirror that reorders its changelog passes under a model](model-is-given-reordered-changelog.md)
- [A job's mutants shared a runner](mutants-share-a-runner.md)
- [A closed MySQL statement still wrote](mysql-closed-statement-still-writes.md)
- [A duplicate's message named another key than MySQL does](mysql-duplicate-names-another-key.md)
- [MySQL's errors were not of the driver's classes](mysql-exceptions-are-not-the-drivers.md)
- [A MySQL float passed with digits that no reader gets](mysql-float-shows-all-digits.md)
- [An XA sink that would wait on InnoDB's gap locks passed](mysql-gap-locks-pass.md)
- [A MySQL table with a row format was refused](mysql-row-format-is-refused.md)
- [A right job failed once its table said `tinyint(1)`](mysql-tinyint1-fails-right-job.md)
- [A number in MySQL's `tinyint(1)` was read as a boolean](mysql-tinyint1-number-fails-right-job.md)
- [A wrong age of a partner passed if a field gave it a name](named-age-of-a-partner-passes.md)
- [A team that knows a chunk's digest can claim it, and read it](named-digest-opens-other-teams-chunk.md)
- [A file with no extension existed before the sink made it, and could not be appended to](named-file-is-taken-for-a-folder.md)
- [A sink that checks its volume failed if the folder's name had a dot](named-folder-is-taken-for-a-file.md)
- [Files in a staging folder that the sink names counted as committed](named-staging-folder-counts-as-committed.md)
- [A namesake was compared in the place of the written table](namesake-table-escapes-ddl.md)
- [A script that narrowed a type passed](narrowed-type-passes.md)
- [Needless deletes hid behind needed ones](needless-deletes-hide-behind-others.md)
- [A script's needless guard against negative decimals failed it](needless-guard-of-a-decimal-fails.md)
- [A new label escapes the seeds that its content could not end](new-label-escapes-unfinished-seeds.md)
- [A lagging node refuses a new token for good](new-token-refused-by-lagging-node.md)
- [No member joins once the first admin token is revoked](no-member-joins-after-admin-token-is-replaced.md)
- [A wrong threshold passed if a log's records came to it](nothing-is-aimed-behind-a-log.md)
- [One null parent hid that no record had a nested field](null-parent-hides-renamed-field.md)
- [A null amount and a time in seconds pass where an output lists no fields](null-value-passes.md)
- [A column that was always null passed, if an older version lacked it](nulled-column-passes-if-a-version-lacks-it.md)
- [Older releases' seeds do not replay during a rotation](old-seeds-stop-replaying-in-rotation.md)
- [Without `--commit`, an older build's second size cancelled a newer build](older-builds-second-size-cancels-newer.md)
- [A commit of 0.6.0 that first failed after the upgrade passed under a new label](older-commit-that-fails-later-is-not-shared.md)
- [An older version's compatible rows fail](older-output-schema-fails.md)
- [One member's file cut a restored cluster's retention](one-file-shortens-restored-retention.md)
- [One future timestamp held back the rest of its partition](one-future-stamp-holds-its-partition.md)
- [One late record in a recording excused every row under a query](one-late-record-excuses-all-rows.md)
- [One old timestamp drew every fault away from a recording](one-old-stamp-draws-faults-away.md)
- [An open tie in a frame failed a right script](open-tie-in-over-fails.md)
- [A harmless change to a decoder made the guard reopen windows, and failed the upgrade](ordinary-commit-fails-guarded-upgrade.md)
- [A replay on another JDK raised an alarm, and did not say why](other-jdk-does-not-replay.md)
- [Another output's `max-delay` excused late totals](other-outputs-max-delay-excuses-late-rows.md)
- [An outdated `authority.yaml` puts a retired authority back into the files](outdated-keys-bring-back-retired-authority.md)
- [No kill fell inside the commit of a job's own file sink](own-file-commit-is-never-cut.md)
- [Closing a stream ended its last line, and flushing hid it](own-file-lines-end-with-the-stream.md)
- [A job's own file sink wrote into folders that did not exist](own-file-sink-needs-no-folder.md)
- [An operator with its own parallelism was never rescaled](own-parallelism-never-rescaled.md)
- [The dashboard said four things that were not so](pages-say-what-is-not-so.md)
- [A leader that was paused refuses a new token](paused-leader-refuses-new-token.md)
- [The dashboard was green for a broken commit](pipelines-page-is-green-for-broken-commit.md)
- [A sink that lost a row at each restart of PostgreSQL passed](postgres-restart-has-another-state.md)
- [After a power cut during an add, all waited for a member that was removed long before](power-cut-after-add-waits-for-removed-member.md)
- [The printed replay command changed a value](printed-replay-indents-a-value.md)
- [A producer took settings that Kafka refuses](producer-takes-settings-that-kafka-refuses.md)
- [Files of Protobuf were split where only the writer could](protobuf-files-are-split-by-the-writer.md)
- [A query did not know a script's types](query-lacks-declared-types.md)
- [A test for null made another table's column null](query-null-test-spreads-by-name.md)
- [Decimals in Base64 or with a comma were read as bytes](quoted-decimals-taken-for-bytes.md)
- [`'now()'` in quotes read the machine's clock](quoted-now-reads-machines-clock.md)
- [Races past the sampled objects passed](races-beyond-the-sample.md)
- [Some racy static fields were taken for safe](racy-statics-taken-for-safe.md)
- [A cache under a read-write lock was taken for racy, and races under one passed](read-write-locks-are-misread.md)
- [Any token that reads gets every team's records](reader-gets-other-teams-records.md)
- [A rebuild passes at one size, though its commit failed at another](rebuild-hides-failure-at-other-size.md)
- [Outside `run`, a rebuild kept the first build's pass](rebuild-keeps-pass-outside-run.md)
- [A rebuild that logs its version passes at another size](rebuild-that-logs-its-version-passes-at-other-size.md)
- [A run of rechecks got no share of the fleet](rechecks-get-no-share.md)
- [Three kinds of sound JSON in a recording failed a right script](recorded-json-misread.md)
- [A recorded -0.0 still failed a right script, in a key or behind an alias](recorded-minus-zero-still-fails.md)
- [A small recorded table cut six hours of generated events to 20 seconds](recorded-side-input-cuts-the-span.md)
- [A field that no recorded record had barred no pass under compare](recording-lacks-field-under-compare.md)
- [On a recording, a job that dropped every record passed](recording-passes-job-that-writes-nothing.md)
- [A recursion across a library's classes could pass warm and overflow cold](recursion-across-library-classes.md)
- [A deep recursion through streams passed](recursion-through-streams-passes.md)
- [A red rebuild passes under a new label at a third size](red-rebuild-passes-under-new-label-at-third-size.md)
- [Reflection's errors changed their words as a runner warmed up](reflection-warms-up-across-trials.md)
- [A label that was only refused stayed bound](refused-label-stays-bound.md)
- [The registry took a schema that could not read its subject's first](registry-takes-schema-that-breaks-the-subject.md)
- [A job that relays an older version's records failed](relay-of-older-version-fails.md)
- [The repeat of a refused submit started a second run](repeat-of-refused-twin-starts-a-run.md)
- [A repeated `cluster add` handed out a retired certificate](repeated-add-keeps-retired-certificate.md)
- [A jar with a repeated entry was called damaged](repeated-entry-is-called-damage.md)
- [Repeated headers, and those with a null value, were not played](repeated-headers-dropped.md)
- [A repeated mark undid a later deployment](repeated-mark-undoes-a-later-one.md)
- [A replacement stalls the cluster if the newcomer restarts](replace-stalls-when-newcomer-restarts.md)
- [The guard dropped events that were read again across a pause](replay-across-a-pause-taken-for-stragglers.md)
- [A report overwrote a spec, whose job then never ran](report-overwrites-a-spec.md)
- [Rescales were counted that changed nothing](rescale-counted-but-not-made.md)
- [A sink that sends again after a time-out never ended a trial with a slow broker](resend-after-time-out-never-ends.md)
- [A job fails for keeping the resend that came first](resend-overtakes-original-fails.md)
- [A contract in another spelling turned the upgrade off](respelled-contract-skips-upgrade.md)
- [A job that gives up at its eleventh failure passed](restart-limit-never-reached-passes.md)
- [After a restore, a lost run's id is given to another](restore-gives-lost-run-id-to-another.md)
- [A restored cluster serves while its jars are on one disk](restored-jars-on-one-disk.md)
- [`retire` keeps the leaked authority](retire-keeps-leaked-authority.md)
- [After an upgrade, a retry of an older commit cancelled a newer one's gate](retry-after-upgrade-cancels-newer-commit.md)
- [A retry cancelled a commit that came by a fast-forward merge](retry-cancels-fast-forwarded-commit.md)
- [A retry of an old commit cancelled the gate of a newer one](retry-cancels-newer-commit.md)
- [A revoked token declares a member gone](revoked-admin-declares-member-gone.md)
- [A blank node gives jars to a revoked token](revoked-token-reads-jars.md)
- [A right build inherits the failure of one whose stamp was read](right-build-inherits-failure-of-read-stamp.md)
- [A roll-up counted an extended session twice](roll-up-counts-superseded-total.md)
- [A roll-up with no fields, or by the clock, counted a total twice](roll-up-without-fields-counts-twice.md)
- [A rolled-back row with a stale partner, or none, passed](rolled-back-row-with-stale-partner-passes.md)
- [A query's `ROW` became the address of an array](row-column-in-query.md)
- [Options that choose rows counted as tuning](row-selecting-options-count-as-tuning.md)
- [The guard restored no watermark in any deployment if a decoder held a `SimpleDateFormat`](same-jar-reopens-windows-with-date-format.md)
- [Records of an old schema were played under the id of the new one](schema-ids-ignored.md)
- [A script's number of keys counted as another contract](script-keys-count-as-another-contract.md)
- [A script on the wrong topic passed](script-on-wrong-topic-passes.md)
- [A second guard kept the watermark that the first had refuted](second-guard-keeps-refuted-watermark.md)
- [A shared date format that few turns use passed most trials](seldom-used-format-passes.md)
- [A query's `SELECT *` had its columns in another order](select-star-columns-reordered.md)
- [Beside a large library, the guard missed a change of times in another package of the job](shift-in-sibling-package-unseen.md)
- [The guard missed a change of times that went through a map which only Jackson read](shift-through-a-filled-map-unseen.md)
- [An assigner that rightly shifts time back by some minutes was taken for a lagging watermark](shifted-time-fails-as-lag.md)
- [A join's bound under a minute was never owed](short-bound-never-owed.md)
- [After a short gap, one side of a tie confirms itself](short-gap-lets-sick-worker-confirm-itself.md)
- [A short run could have no rescale](short-run-has-no-rescale.md)
- [Very short runs were charged to no team](short-runs-are-not-charged.md)
- [A time to live counted as tested though nothing had expired](short-ttl-passes-as-tested.md)
- [A sink whose keys changed their format passed](sink-key-format-changed.md)
- [A sleep moved the system's clock, and not Flink's](sleeps-part-the-two-clocks.md)
- [A slow start of PostgreSQL was blamed on the job](slow-postgres-start-blamed-on-job.md)
- [Nobody was elected on disks that take seconds to sync](slow-votes-elect-nobody.md)
- [Slow watermarks passed if event time was the record's timestamp](slow-watermark-passes-on-kafka-timestamps.md)
- [A watermark that waits a minute for five seconds passes](slow-watermark-passes.md)
- [A small disk keeps no release to replay with](small-disk-keeps-no-release.md)
- [A wrong job passed in a small heap](small-heap-passes-wrong-job.md)
- [A trial made its own sparse input late](sparse-input-always-late.md)
- [A sorter that releases all that is due fails as a stage](stage-model-draining-timer-fails.md)
- [Combined updates fail under stages](stages-combined-updates-fail.md)
- [A join under `stages` counted as proved though no record found a partner](stages-join-owes-no-partner.md)
- [Totals that come half an hour late pass under stages](stages-late-firing-passes.md)
- [A window that writes every final total twice passes under stages](stages-repeated-firing-passes.md)
- [A window's side output fails at the next stage](stages-window-side-output-fails.md)
- [A source that started in the middle of a recording read all of it](start-timestamp-is-ignored.md)
- [A list of values that the spec stated got other spellings](stated-values-are-respelled.md)
- [A story left out the event that was doubled](story-leaves-out-its-event.md)
- [`strength` counted a changed uid as killed, though the gate passed it](strength-counts-uid-as-killed.md)
- [`strength` planted mistakes in the model's helper](strength-mutates-models-helper.md)
- [`strength` scored a job whose run could not pass](strength-scores-job-that-cannot-pass.md)
- [One size of a commit cancelled its other size](supersede-cancels-own-commit.md)
- [A table that was loaded once in `open` was called racy](table-loaded-once-is-called-racy.md)
- [A static table passed that a task could see half full](table-that-is-not-loaded-once-passes.md)
- [A script that skipped empty keys was inconclusive](test-for-an-empty-key-is-never-met.md)
- [A right script's verdict hung on its recording's first record](text-format-behind-a-filter-is-undecided.md)
- [A test of a text that never held was not even listed](text-function-test-unlisted.md)
- [No generated text was empty or had a separator](text-is-never-empty-or-tabbed.md)
- [Code that two tasks share could see the clock go back](tick-turns-a-machines-clock-back.md)
- [A query meant Flink 2.3 for a script on an older release](time-cast-fails-before-flink-2.3.md)
- [A top-N whose limit cut no row counted as proved](top-n-limit-never-reached.md)
- [A right job was inconclusive if its model kept a total by another key than its input's, or over all keys](total-over-several-keys-is-undecided.md)
- [A transaction's flush threw for a job that ignored its records' errors](transactional-flush-throws-for-the-job.md)
- [Sinks on two Kafka clusters fenced each other](two-clusters-share-transactional-ids.md)
- [Two consumers passed though no trial moved from one to the other](two-consumers-pass-without-an-upgrade.md)
- [Iceberg beside a Kafka connector was taken for a stale build](two-copies-of-zstd-are-rival-builds.md)
- [Two Iceberg tables with one last name counted as one table in two places](two-iceberg-tables-with-one-last-name.md)
- [A formatter or a metric in an assigner turned the guard off](unchanged-assigner-reopens-windows.md)
- [A sink that never flushed its Kafka transaction passed](unflushed-kafka-transaction-passes.md)
- [An unkeyed process function made wrong rows inconclusive](unkeyed-function-excuses-wrong-rows.md)
- [Without `--commit`, one size of a build cancelled another](unlabelled-sizes-supersede-each-other.md)
- [A newer schema's records were played as damaged](unlisted-schema-id-counts-as-unreadable.md)
- [A transaction that was never prepared outlived its task](unprepared-transaction-survives.md)
- [The guard gave up its watermark when an option changed that the assigner does not read](unread-option-reopens-windows.md)
- [Rows that no consumer can read pass](unreadable-output-schema-passes.md)
- [A job that was wrong exactly on a limit passed, if its model left the limit to a library](unseen-limit-of-a-model-passes.md)
- [A right chain failed once its writer dropped a column that nobody used](unused-column-fails-chain.md)
- [Commits of 0.7.0 with an "@" in their names are taken for sizes of one](upgrade-merges-earlier-at-labels.md)
- [An upgrade that adds a shuffle fails under two stages](upgrade-of-two-stages-fails.md)
- [The deployed release ran at the new commit's parallelism](upgrade-runs-deployed-at-new-parallelism.md)
- [A build with another stamp was taken for the deployed one](upgrade-skipped-for-stamp-that-job-reads.md)
- [The upgrade splits some sizes of a commit of 0.7.0](upgrade-splits-sizes-of-earlier-labels.md)
- [An output that was split over two folders passed](upgrade-to-another-folder-passes.md)
- [An upgrade to another Kafka cluster passed](upgrade-to-another-kafka-cluster-passes.md)
- [An upgrade to another Iceberg warehouse passed](upgrade-to-another-warehouse-passes.md)
- [With two consumers, the upgrade was a rollback](upgrade-with-consumers-is-a-rollback.md)
- [An upsert kept a row that had left its filter](upsert-keeps-row-that-left-its-filter.md)
- [An upsert with a list failed for skipping an unchanged row](upsert-with-a-list-cannot-skip-unchanged.md)
- [An upsert that skips an unchanged row fails](upsert-without-unchanged-rows-fails.md)
- [A script could change `store_id` in its sink's address](url-parameter-that-names-a-store-is-free.md)
- [An unlocked static passed if its use lay between two locked blocks](use-between-two-locked-blocks-passes.md)
- [`bugs` and `soak` ran several variants of a job in one runner](variants-share-a-runner.md)
- [A warm runner hid a stack overflow](warm-runner-hides-stack-overflow.md)
- [A flag for warning once was called racy](warn-once-flag-is-called-racy.md)
- [A watermark that waited less than a minute too long passed under a query and `compare`](watermark-seconds-behind-passes.md)
- [The query of `flink-sql` often missed its own rounding](wide-rounding-of-a-total-is-missed.md)
- [A wider Avro decimal misread each amount, and agreed](widened-avro-decimal-passes.md)
- [A source could not widen FLOAT to DOUBLE](widened-source-is-barred.md)
- [A `windowAll` after a guarded window was barred in some seeds](window-all-after-guarded-window-is-barred.md)
- [A right sink failed for the word "temp" in its files' names](word-in-file-name-loses-rows.md)

## Bugs that were fixed in 0.7.0

- [Right rows that are some minutes late pass under a model](briefly-held-rows-pass.md)
- [A job passed with another duration than its contract's](duration-never-reached.md)
- [Rules that assumed a small and steady fleet](elastic-fleet.md)
- [The end of a trial overtook the rows of an idle input](end-overtakes-an-idle-input.md)
- [Equal collections had different hashes](equal-values-hash-apart.md)
- [`explain` took a filled cache for a changed record](explain-calls-a-cache-a-change.md)
- [`explain` said what was not so](explain-says-what-is-not-so.md)
- [An autoscaler parted the guard from its window](guard-parted-from-its-window.md)
- [H2 stored other values than the database that it stood for](h2-poses-as-the-database.md)
- [A key's rows that are committed out of order pass](key-order-broken-passes.md)
- [A job that cuts microseconds on the way to Parquet or Iceberg passes](microseconds-in-lakes-pass.md)
- [A job with no event time was judged by watermarks](no-event-time-held-to-watermarks.md)
- [A leader of 0.4.0 passed a run that tested too little](old-leader-passes-untested-run.md)
- [A query computed something else than Flink](query-differs-from-flink.md)
- [Ties and resends decided a query's verdict](query-has-more-than-one-answer.md)
- [A verdict depended on its runner](runner-reaches-trial.md)
- [A formula that nothing was held to](stage-formulas-never-compared.md)
- [An update that is written as a delete and an insert passes](update-written-as-delete-passes.md)
- [Replicas differed on a run's `--set` flags](upgrade-drops-set-flags.md)
- [A watermark that waits under a minute too long passes, if its lag varies](varying-watermark-lag-passes.md)
- [A broken invariant of the harness could be taken for the job's exception](broken-invariant-blamed-on-job.md)
- [A job passed with 20 days where its model, or its spec, had 30](model-compares-with-a-month-passes.md)
- [A job with `>=` for `>` passed where no input was aimed at the threshold](unaimed-threshold-passes.md)
- [Rows in a wrong order pass where the contract predicts none](unpredicted-order-passes.md)
- [A sick machine confirmed its own exception](exception-confirmed-by-its-own-machine.md)
- [A short run never draws a hazard, and passes without saying so](hazard-never-drawn-passes.md)
- [A script's spec took too little from its DDL, and its query too much](script-misread.md)
- [A job that kept the last row to arrive passed a query for the newest](sparse-input-has-no-disorder.md)
- [A job that rounds microseconds into the next window passes](microseconds-rounded-up-pass.md)
- [A job of one task was compared with a wider run](one-task-compared-with-a-wider-run.md)
- [A job that orders microseconds by their milliseconds passes](order-within-a-millisecond-passes.md)
- [A recheck went to the worker that could not run the seed](recheck-goes-to-sick-worker.md)
- [An operator's name under `harmless-expiry` trusted timers of any length](timer-of-another-length-trusted.md)
- [Killed commands left secrets behind, and errors blamed the wrong thing](credential-leftovers-and-messages.md)

## Bugs that were fixed in 0.6.0

- [A record that the broker had acknowledged was lost in a kill](acknowledged-send-is-lost.md)
- [A folder with stray jars replaced a sound kept release](add-harness-replaces-sound-release.md)
- [A field that was added to a nested record kept its default where the record was null](added-field-in-null-record.md)
- [Adding the guard to a running job emptied its open windows](adding-guard-empties-open-windows.md)
- [The toolkit's alignment kept a skipped checkpoint's barrier from some tasks](alignment-drops-stale-barrier.md)
- [After an interval join, a lost last total passed if an earlier one had its values](alike-partners-hide-lost-total.md)
- [After a restart an annotation's enum was not the enum's constant](annotation-keeps-old-enum.md)
- [`uncompacted-outputs` let an append-only table pass as an upsert](appended-table-passes-as-upsert.md)
- [Faults counted as struck as soon as they were armed](armed-faults-count-as-struck.md)
- [A coordinator deleted the folder `backup` in its data folder](backup-folder-in-data-is-deleted.md)
- [`cluster backup` hung when the leader fell silent](backup-hangs-on-silent-leader.md)
- [A backup was gone after a loss of power](backup-name-not-synced.md)
- [A job that read a build stamp got another build's pass](build-stamp.md)
- [A query could not be compiled after a trial whose job used JDBC](calcite-driver-forgotten.md)
- [A cancelled run's page contradicted itself](cancelled-run-rewritten.md)
- [A failed cast's message told what the runner had done before](cast-message-names-loader.md)
- [A paused follower filled its disk with a second copy of the state](catch-up-needs-second-copy.md)
- [No string could tell one charset from another](charset-not-exercised.md)
- [`cluster up` left data folders readable by all](cluster-up-data-readable-by-all.md)
- [After a full stop, the leader refilled followers before it served](cold-leader-refills-before-it-serves.md)
- [A jar's content digest was taken on trust](content-digest-unchecked.md)
- [A copied `float` failed against `SELECT *`](copied-float-fails-query.md)
- [Copying the files out after a change of members revived a revoked token](copied-landmark-files-undo-policy.md)
- [Workers that came together stopped the cluster](crowd-collapse.md)
- [The cure for a reopened window could not be applied to a window join](cure-needs-keyed-stream.md)
- [A Currency kept the hash of its runner's first trial](currency-hash-kept-by-runner.md)
- [A `cluster replace` that was cut short could not be repeated](cut-replace-cannot-be-repeated.md)
- [After a cut restore the coordinator started empty](cut-restore-starts-empty.md)
- [A daily job could not name its day in JSON](daily-job-cannot-name-its-day.md)
- [A right job that clears its state at midnight could never pass](daily-reset-never-passes.md)
- [A right job with daily windows ran out of steps](daily-window-runs-out-of-steps.md)
- [A flipped bit in a chunk gave a wrong job a pass](damaged-chunk-changes-verdicts.md)
- [One flipped bit in a worker's jar decided a verdict](damaged-jar-cache-decides-verdict.md)
- [A flipped bit in the cached JDK patch changed verdicts](damaged-jdk-patch-decides-verdict.md)
- [A flipped bit in a worker's copy of a kept release decided an older commit's verdict](damaged-kept-release-decides-verdict.md)
- [A node that had stopped over a damaged table started again as ready](damaged-node-restarts-as-ready.md)
- [One flipped bit spoilt the backup, and then every coordinator](damaged-state-is-copied.md)
- [A damaged table failed every backup while its leader stayed ready](damaged-table-fails-every-backup.md)
- [A row could not name its day with Avro's `date`](date-column-fails-daily-job.md)
- [The sum of a price times a quantity overflowed](decimal-products-overflow.md)
- [`declare-gone` failed at once while the coordinators were starting](declare-gone-does-not-wait.md)
- [`declare-gone` missed a survivor that started a moment later](declare-gone-misses-late-starter.md)
- [`declare-gone` missed a late starter if the told node had never stopped](declare-gone-running-survivor.md)
- [The default `"null"` of a string was taken for null](default-text-null.md)
- [Two kinds of default were misread](defaults-misread.md)
- [`run --detach` printed a report in place of the id](detach-prints-no-id-on-retry.md)
- [Two executions inside one trial could differ with no alarm](divergence-within-a-trial.md)
- [Behind a SQL interval join, the guard dropped everything after a drain](drain-after-sql-join-drops-all.md)
- [After a drain, the guard restored the fastest source's watermark](drain-saves-fastest-watermark.md)
- [A JDBC job failed in an upgrade, for lack of a driver](driver-lost-in-upgrade.md)
- [A release that no longer set a maximum parallelism was refused](dropped-max-parallelism-refused.md)
- [A job that drops the microseconds of a time passes](dropped-microseconds-pass.md)
- [A job that dropped its periodic timer was only inconclusive](dropped-periodic-timer-inconclusive.md)
- [`early: true` hid a total that was committed twice](early-hides-duplicates.md)
- [Lists, maps and bytes were always empty](empty-collections.md)
- [A run that stopped early never counted the rest of its reused verdicts](ended-run-stops-counting.md)
- [A key that was too short passed, if the rows that shared it were equal](equal-rows-overwritten-pass.md)
- [A tab that began as an error page never moved to another coordinator](error-page-never-fails-over.md)
- [A job that swallowed the errors of its exactly-once sink passed](exactly-once-error-swallowed.md)
- [A failure that rests on an exception was saved on one worker's word](exception-saved-on-one-word.md)
- [Explaining one failure ended every idle worker](explaining-kills-idle-workers.md)
- [A read error on one worker was saved as the job's failure](failing-disk-fails-right-job.md)
- [A fat jar ran the agent out of heap](fat-jar-kills-worker.md)
- [An expiry with nothing to expire counted as struck](fault-counted-that-did-nothing.md)
- [The JDBC example's fence froze the rows from before it](fence-freezes-older-rows.md)
- [With a file sink, an upgrade that Flink cannot restore passed](file-sink-hides-id-change.md)
- [A job's own file sink that swallowed `IOException` passed](file-sink-swallows.md)
- [Two `FileSink`s in one folder passed](file-sinks-share-folder.md)
- [A `WHERE` after a `HOP` gave a query wrong rows, or never ended](filter-after-hop.md)
- [A job that filtered before its assigner was blamed for going idle](filter-before-assigner-fails.md)
- [A query that cast a time to `TIMESTAMP(6)` let a job cut its microseconds](fine-time-cast-6-passes.md)
- [A right job that wrote 0 for "no time" failed, as if it had cut microseconds](fine-time-constant-zero-fails.md)
- [A copied time that its microseconds had moved by 321 ms passed](fine-time-wrong-digits-pass.md)
- [A window that fired at every event was `lost`](fire-on-each-is-lost.md)
- [One member's short retention expired commits, if it was the first to lead](first-leader-shortens-retention.md)
- [The cure for a newly named backend could not be followed under `--upgrade-from-last-passed`](first-named-backend-has-no-cure.md)
- [In a rolling upgrade, a sick worker confirmed its own exception before the others had started its harness](first-upgraded-worker-confirms-itself.md)
- [Five flaky workers got a right job's seed saved as inconclusive](five-flaky-workers-believed.md)
- [A fixed-rate timer was told when it fired, not when it was due](fixed-rate-drift.md)
- [The host's constants stayed in UTC while the job was in another zone](flink-keeps-utc-in-other-zone.md)
- [A `float` that was copied into JSON failed](float-copied-into-json.md)
- [Formulas did not treat null as the manual says](formula-nulls.md)
- [A full scratch disk failed a right job that uses Snappy](full-disk-fails-right-job.md)
- [A full follower never deleted expired chunks](full-follower-never-frees-space.md)
- [A future hid a small worker's lack of heap](future-hides-lack-of-heap.md)
- [A generator that was random only for later events got the job blamed](generator-turns-random-later.md)
- [The GitLab example let one branch cancel another's gate](gitlab-slug-cancels-other-branch.md)
- [A glob tested the stale build if only a resource had changed](glob-tests-stale-jar.md)
- [A glob tested the stale build of a module](glob-tests-stale-module.md)
- [An inconclusive run had a full green bar](green-bar-without-pass.md)
- [No source committed its offsets, so Flink's own way to migrate failed](group-offsets-never-committed.md)
- [A guarded job failed when an unaligned checkpoint saves records after the trial's end of time](guard-forgets-end-of-time-fails-right-job.md)
- [The mended guard made a right job fail after a far-ahead stamp](guard-forgets-far-ahead-fails-right-job.md)
- [A watermark that waited whole half hours too long passed under a query and `compare`](half-hour-lag-passes.md)
- [A page gave two counts for one finding](heading-counts-other-finding.md)
- [A right job that held a window's rows for seconds failed as `lost`](held-after-window.md)
- [An old run was missing from its own history](history-lacks-own-run.md)
- [A job that calls SLF4J 2 passed, though Flink has 1.7](host-has-newer-slf4j.md)
- [A job ran with the host's version of a library](host-library-replaces-jobs.md)
- [While one worker's disk hung, a run never ended](hung-disk-keeps-runs-open.md)
- [An idle leader handed over every three seconds](idle-leader-flaps.md)
- [A small worker that might not try a seed kept its run open for ever](idle-small-worker-keeps-run-open.md)
- [An immutable object of the JDK in a static field barred a pass](immutable-jdk-statics.md)
- [Any `lock-impl` let a Hadoop catalog on an object store pass](in-memory-lock-lifts-iceberg-bar.md)
- [Infinity passed for any null](infinity-passes-for-null.md)
- [`init` drafted a topic twice](init-drafts-topic-twice.md)
- [A second `cluster init` replaced live credentials](init-overwrites-live-credentials.md)
- [Seconds since 1970 in an `int` were refused](int-seconds-refused.md)
- [A backup that was ended by a signal left a hidden partial copy](interrupted-backup-leaves-hidden-copy.md)
- [`AT TIME ZONE` meant something else than on PostgreSQL](jdbc-at-time-zone.md)
- [A sink that tried three times and then dropped the row passed](jdbc-connection-never-breaks.md)
- [`DELETE` and `MERGE` found other rows than on PostgreSQL](jdbc-deletes-unlike-postgres.md)
- [An insert that caught the driver's own exception failed](jdbc-exception-classes.md)
- [An upsert that was fenced with `CASE` failed](jdbc-fenced-noop-fails-right-job.md)
- [A right copy into a `jsonb`, `time` or array column failed](jdbc-json-and-time-columns.md)
- [An upsert that merges `jsonb` documents with `||` failed](jdbc-jsonb-concat-fails.md)
- [A backfill that swallowed the failure of its last commit passed](jdbc-last-commit.md)
- [A `MERGE` that PostgreSQL refuses at its first row passed](jdbc-merge-source-untyped.md)
- [`?::numeric / 100` was taken for an endless loop](jdbc-numeric-division-hangs.md)
- [The simulated PostgreSQL ignored the types of parameters](jdbc-parameters-untyped.md)
- [`DO UPDATE SET spend.cents = ...` passed, and PostgreSQL refuses it](jdbc-qualified-set-passes.md)
- [A table with a generated id never passed](jdbc-serial-column-never-passes.md)
- [`setObject` with a target type failed a right job and passed a wrong one](jdbc-setobject-with-type.md)
- [A JDBC table that overwrote or doubled windows passed](jdbc-table-key-unchecked.md)
- [An upsert of several rows failed, with an error that PostgreSQL does not give](jdbc-two-row-upsert-fails.md)
- [A null of the wrong type, or a boolean for a number, passed](jdbc-typed-null-passes.md)
- [A right upsert broke its own key, if that had equal nulls or a rounded time](jdbc-upsert-misses-its-key.md)
- [A copied HashMap had another order on JDK 25 than on 17](jdk-changes-map-order.md)
- [A few of the JDK's answers differed between workers](jdk-shows-through.md)
- [A job did not get its own jar's manifest](job-cannot-read-its-manifest.md)
- [A test of joint membership demanded one of two legal outcomes](joint-membership-test-flakes.md)
- [`@TidemarkTest` crashed on a spec with a previous release](junit-crashes-on-previous.md)
- [Under JUnit a wrong job passed, a looping one hung the build, and a warning was missing](junit-weaker-than-run.md)
- [A JVM that refused its options looked like a failed contract](jvm-refusal-exits-as-fail.md)
- [Keeping the release filled each leader's disk](keeping-release-fills-leaders-disks.md)
- [The guard kept a watermark that had run ahead, for good](kept-watermark-has-no-way-back.md)
- [A rollback was not undone in a table with no key](keyless-rollback-not-undone.md)
- [Another number of keys counted as another contract](keys-count-as-another-contract.md)
- [A lagging founder and two blank disks rolled a cluster of five back](lagging-founder-refounds-cluster.md)
- [A watermark that lagged by days passed under a query](lagging-watermark-passes-query.md)
- [A removal during an upgrade wrote files that 0.5.0 could not start from](landmark-stops-older-member.md)
- [`run` refused a spec with files that the manual allows](large-files-refused-by-run.md)
- [A sink that left a refused commit for its next checkpoint failed](last-commit-refused.md)
- [A commit whose gate had failed was taken for the last release](last-passed-also-failed.md)
- [The previous release ran with the new environment](last-passed-gets-new-environment.md)
- [A build was upgraded from itself](last-passed-is-itself.md)
- [After an upgrade of Tidemark, the job's upgrade was skipped](last-passed-on-older-harness-skipped.md)
- [A JSON late output with no `fields` was never read](late-rows-unread.md)
- [A timer that was half an hour late passed under a model](late-timer-passes-model.md)
- [An upsert whose every last row came only at the end passed under a model](late-upsert-passes-model.md)
- [Work on a pool passed if a helper in another package handed it over](library-pool-work.md)
- [A static format passed if it was in another package than the job](library-statics.md)
- [A job that breaks on some values of a list's items passed in every seed](list-items-are-16-fixed-samples.md)
- [Edits to a list that was read from state were kept under RocksDB](list-state-edits-kept.md)
- [A time in a copied list that its microseconds had moved by 321 ms passed](list-time-wrong-digits-pass.md)
- [A right job whose day ends at a local midnight passed only by luck](local-midnight-timer-passes-by-luck.md)
- [A local run failed when its port was taken](local-run-port-race.md)
- [With its log on a bind mount a coordinator could neither back up, restore nor be refilled](log-on-bind-mount.md)
- [With its log on another file system a follower could take no snapshot](log-on-own-disk-never-catches-up.md)
- [A cluster of one cut its log at a flipped bit](lone-node-drops-damaged-log.md)
- [A cluster of one that had lost its whole log could start empty](lone-node-forgets-its-whole-log.md)
- [A cluster of one served without its newest log segment](lone-node-serves-without-its-log.md)
- [A cluster of one started empty on a new volume for its log](lone-node-starts-on-blank-log-volume.md)
- [On a worker of one runner, a small run's recheck waited for the long runs](lone-runner-starves-recheck.md)
- [Half a surrogate pair in a coverage name broke a run's status](lone-surrogate-in-coverage.md)
- [State that an event-time timer clears after a day passed untested](long-cleanup-timer-passes.md)
- [A job with a timer longer than the span got no verdict, right or wrong](long-timer-gets-no-verdict.md)
- [What a timer of a day leaves behind passed untested, if it emitted a row](long-timer-that-emits-passes.md)
- [A right job that drops stale events failed over the longer span](longer-span-replays-old-events.md)
- [A right deduplication of 30 days failed, as the longer span left its input idle between events](longer-span-starves-input.md)
- [A run passed though rows were missing in its longer executions](longer-span-swallows-lost-rows.md)
- [A lookup that a Kafka callback answered failed as a crash loop](lookup-answered-by-callback-times-out.md)
- [The cure for a rescaled lookup only silenced the check](lookup-cure-still-loses.md)
- [Lookups met no outage, and hid the outages of the other systems](lookups-meet-no-outage.md)
- [With a worker away, a looping run in a busy cluster got no trial](looping-run-starves-with-worker-away.md)
- [With a worker away, the rest reran a few looping seeds and nothing else](looping-seeds-retried-for-ever.md)
- [Whether a lost jar was filled in hung on the garbage collector](lost-jar-filled-by-chance.md)
- [A job that started from a recent date could not be run](main-in-2019.md)
- [A main method that exits on any throwable could never pass](main-that-catches-throwable.md)
- [`legs.seen: ignored` did nothing if `legs` was a map](map-item-cannot-be-ignored.md)
- [A job that counted on the heap's order of a map passed, if it named no backend](map-order-is-the-heaps.md)
- [Under RocksDB, a walk over a map saw changes that the real one does not](map-walk-sees-changes.md)
- [`may-stop` forgot its yes for a node that was slow](may-stop-forgets-slow-node.md)
- [An assigner after a shuffle passed, though a rescale from an unaligned checkpoint makes it drop events](merged-backlogs-pass.md)
- [A session's parts stayed and passed if the stage had no key or purged, or a join, union or model followed](merged-sessions-stay-after-other-stages.md)
- [A table kept each session beside the one that merged it, and passed](merged-sessions-stay-in-table.md)
- [Under `stages`, a table kept each session beside the one that merged it, and passed](merged-sessions-stay-under-stages.md)
- [A job that drops the microseconds of the times in a list passes](microseconds-in-lists-pass.md)
- [`explain` sent people to look at subtasks](misleading-hint.md)
- [A missing idleness timeout above two minutes was never found](missing-idleness-passes.md)
- [Founders from two backups with one index listed different runs](mixed-backups-with-one-index-diverge.md)
- [Under a model, an older total that was written last passed](model-ignores-row-order.md)
- [Rows that came only at the end passed under a model or a query](model-passes-silent-job.md)
- [The simulated MySQL differed from the real one in most scripts](mysql-differs-from-real-one.md)
- [On MySQL, an upsert that never updated its total passed](mysql-model-passes-wrong-tables.md)
- [A renamed record's alias was neither followed nor refused](nested-record-alias-ignored.md)
- [No contract could say that only some records are unreadable](new-enum-symbol-fails-old-reader.md)
- [Three running members of four could not elect after the leader died in an addition](newcomer-cannot-vote.md)
- [One verdict of a newer kind stopped all saving in mid-upgrade](newer-verdict-stalls-all-workers.md)
- [A runner's lack of file descriptors was saved as the job's failure](no-descriptors-fails-right-job.md)
- [A node from another backup stayed "catching up" for good](node-from-other-backup-never-joins.md)
- [A case of an older release passed with its bug still there](old-case-passes-with-its-bug.md)
- [Every case of 0.5.0 whose input has a second timestamp was refused](old-case-with-second-time-refused.md)
- [The command of 0.5.0 kept a copy of 0.6.0 that could not run](old-command-keeps-unusable-release.md)
- [An older release opened data that it misreads](old-release-rejoins-upgraded-cluster.md)
- [With a previous release, some commands ran only the old jar](only-the-old-jar-is-tested.md)
- [With `workload.only`, a run that tested nothing passed](only-turns-every-guard-off.md)
- [A field that may be null never was](optional-field-never-null.md)
- [The unshaded jar made up for what shading had lost](original-jar-masks-shaded-jar.md)
- [A job that named a partition above 6 failed](output-has-seven-partitions.md)
- [Rows with a null or a symbol that the output's schema cannot read passed](output-null-or-symbol-unreadable-passes.md)
- [Rows passed that the contract's schema could not read](output-schema-not-enforced.md)
- [Events that a watermark overtook were lost unseen under a model, a query and `compare`](overtaken-events-pass-without-a-window.md)
- [A repeat with a new `written` time was `lost`, if the output had no formulas](overwrite-of-unread-row-fails-right-job.md)
- [A job's own buffer failed when its records waited for a trial's checkpoint](own-buffer-loses-quiet-partition.md)
- [A window with a parallelism of its own could not be guarded](own-parallelism-cannot-be-guarded.md)
- [A busy wait for a producer's callbacks never ended](own-producer-busy-wait-hangs.md)
- [A partly unpacked release was kept for good](partial-release-kept-for-good.md)
- [Under formulas, a job that swaps two lists of a join's partner passes](partner-lists-unchecked.md)
- [A topic pattern that matched the job's own output passed](pattern-reads-own-output.md)
- [A pattern switch on an enum failed a right job](pattern-switch-keeps-old-enum.md)
- [A periodic event-time timer looped at the end of a trial](periodic-timer.md)
- [A restart that was pinned to a checkpoint struck at the job's start](pinned-fault-strikes-early.md)
- [A sink that pools its ids, and was bound by name, found no lingering transactions](pooling-misses-bound-sink.md)
- [A previous release that was the build itself counted as an upgrade](previous-is-itself.md)
- [A renamed value of a Protobuf enum failed a right job](protobuf-enum-rename.md)
- [A right job failed once a version made a proto3 field `optional`](protobuf-made-optional-fails-right-job.md)
- [`uint64` was taken for signed](protobuf-uint64-is-signed.md)
- [An unset Protobuf message was read as zeros](protobuf-unset-message-is-zero.md)
- [A right job that purges failed `init`'s own draft](purging-trigger-draft-fails.md)
- [A query truncated where Flink rounds](query-cast-truncates.md)
- [A query took microseconds for milliseconds](query-ignores-timestamp-unit.md)
- [A query wrapped around on overflow](query-overflow-wraps.md)
- [A query sorted nulls the other way round from Flink](query-sorts-nulls-high.md)
- [A query's types and functions differed from Flink's](query-types-differ-from-flink.md)
- [Preloaded rules that held event time back passed](quiet-rules-never-fire.md)
- [An old case passed with a bug that was too rare for the search near it](rare-old-case-passes.md)
- [A source of two topics left a reader with no partition, and passed](reader-without-partition.md)
- [`tidemark_ready` was 1 with no leader](ready-metric-true-without-leader.md)
- [One character in a reason stopped every coordinator](reason-cut-kills-cluster.md)
- [A recheck waited for ever for a broken worker](recheck-waits-for-ever.md)
- [A run's last rechecks waited behind a commit that loops](rechecks-wait-behind-loops.md)
- [An upgrade that a stock schema registry refuses passed](registry-checks-no-compatibility.md)
- [A serializer that used its subject's latest schema failed](registry-lacks-output-subjects.md)
- [The schema registry never failed, and never gained a version](registry-never-changes.md)
- [A relayed backup was cut short with status 200](relayed-backup-cut-short.md)
- [A release that was swapped under running workers failed a right job](release-changed-under-worker-fails-right-job.md)
- [`cluster remove` ignored a yes of `may-stop`](remove-ignores-stop-permit.md)
- [A job that read a removed map entry passed, if it named no backend](removed-entry-passes-unnamed-backend.md)
- [A removed node answered for the member that now had its name](removed-namesake-vouches-for-member.md)
- [An upgrade that renamed a source's topic passed](renamed-topic-passes.md)
- [A sick worker under a new name was its own second witness](renamed-worker-confirms-own-exception.md)
- [The changelog's step to get a landmark needed a file that the manual sends away](repeated-add-needs-members-file.md)
- [The simulated broker took a repeated commit that Kafka 4 fences](repeated-commit-never-fenced.md)
- [A hand-back that was reported twice counted twice](repeated-problem-report-ends-run.md)
- [A repeated removal was confirmed before it was committed](repeated-remove-not-committed.md)
- [A repeated `replace` could exit 3 after it had succeeded](repeated-replace-races-the-leader.md)
- [A repeated `cluster replace` told the operator to stop the new member](repeated-replace-retires-new-member.md)
- [A new coordinator put retention back to 90 days](replace-resets-retention.md)
- [A new coordinator brought a revoked token back](replace-revives-revoked-token.md)
- [After two full stops all waited for a removed member](replay-revives-removed-member.md)
- [A backup with a damaged entry's name was restored without that chunk](restore-accepts-damaged-name.md)
- [The manual's restore filled another folder than the units use](restore-path-differs-from-unit.md)
- [`restore` refused a new volume](restore-refuses-fresh-volume.md)
- [`restore` refused a data folder with a new volume for its log](restore-refuses-log-volume.md)
- [The one restored coordinator could not be restored again](restore-serves-before-jars-are-copied.md)
- [A restored cluster took its backup's retention for one that its members had agreed](restored-retention-skips-longest.md)
- [Submitting a much-failed commit again stopped all saving](resubmit-of-failed-commit-stalls.md)
- [Writes stopped when compactions resumed](resumed-compaction-stops-writes.md)
- [A submit's repeat cancelled the newer commit's gate](retried-submit-cancels-newer.md)
- [A rewind that no trial tried was not listed](rewind-not-listed.md)
- [A cause claimed that a row had the right events](right-events-claimed.md)
- [Two rebuilds that arrived together got a 409](rival-rebuilds-conflict.md)
- [A job that names RocksDB could not pass if its key had no equals](rocksdb-key-without-equals.md)
- [Rolled-back rows with impossible values passed](rolled-back-values.md)
- [A run's first failure fell in its time in the queue](running-called-queue.md)
- [A job that hard-coded a schema's id passed](schema-ids-never-change.md)
- [A main method that submitted two jobs passed on the first](second-job-unseen.md)
- [A version in seconds made events late, though the spec said that none is](seconds-make-events-late.md)
- [A producer that ignored the outcome of its sends passed](send-errors-never-in-callback.md)
- [A serializer that went wrong only later in a trial passed](serializer-checked-only-at-first.md)
- [A session that was deleted and inserted again counted as lost](session-delete-then-insert-fails.md)
- [A session that took a too-late event was blamed on its assigner](session-gets-wrong-window-cause.md)
- [A run did not end if its only workers were once set aside](set-aside-worker-run-never-ends.md)
- [`--set` could not reach a consumer's option](set-cannot-reach-consumer-option.md)
- [Some settings of the JDK, of Flink and of logging outlived a trial](settings-outlive-a-trial.md)
- [Two Kafka sinks that shared their settings failed](shared-producer-settings.md)
- [An assigner that rightly shifts time back by some minutes was taken for a lagging watermark](shifted-time-fails-as-lag.md)
- [State that an event-time timer clears after a quiet hour passed untested](short-cleanup-timer-passes.md)
- [A long timer passed untested if the same line also set short ones](short-timer-hides-long-one.md)
- [A time to live below the longest outage was never a failure](short-ttl-never-fails.md)
- [Shrinking could slip to another bug](shrinking-slips-to-another-output.md)
- [While the sound worker was away, a sick one confirmed its own exception](sick-worker-confirms-itself.md)
- [A sick worker outvoted a sound one whose trials were undecided](sick-worker-outvotes-undecided-one.md)
- [A worker with no --heap gave a commit of 0.4.0 only 512 MiB](side-worker-gets-512-mib.md)
- [Two side workers counted as two machines while their main one was paused](side-workers-count-as-machines.md)
- [While an older commit ran, half the fleet counted as all of it](side-workers-hide-absent-machines.md)
- [With a run of 0.5.0 and one of 0.6.0 open, each worker started workers without end](side-workers-start-each-other.md)
- [A silent minority stalled submits](silent-follower-stalls-submits.md)
- [Under a query that joins or cascades windows, a job that writes hours late was only inconclusive](silent-job-under-nested-query.md)
- [`assume.sink-guarantee` turned a failure into a pass](sink-guarantee-hides.md)
- [A file sink that compacted every 60 checkpoints failed as `lost`](slow-compaction.md)
- [A lack of heap failed a right job that adds events up before its window](small-heap-fails-right-summing-job.md)
- [A lack of heap turned a trusted sink's failure into a pass](small-heap-hides-trusted-sink.md)
- [A small worker closed inquests that it could not run](small-worker-closes-inquests.md)
- [A small worker's lack of memory was saved for a trial that ran to its end](small-worker-verdict-saved.md)
- [Three small workers ended a run while the able ones were away](small-workers-abandon-run.md)
- [A process's first JDBC trial "ran out of memory"](spare-error-taken-for-lack-of-memory.md)
- [A job with spare readers and no idleness passed](spare-readers-never-fire.md)
- [Under `compare` and a query, a sparse partition made events late](sparse-partition-late-under-compare.md)
- [Three spellings in a spec were read as something else](spec-values-misread.md)
- [A runner refused a right SQL job after its earlier commit](sql-types-kept-across-commits.md)
- [A SQL window with an idle timeout failed when a partition fell quiet](sql-window-loses-quiet-partition.md)
- [No event lay on a stage's join bounds, or on a calendar's midnight](stage-boundaries-never-met.md)
- [`explain` blamed a filter for a window that never fired](stage-window-blamed-on-filter.md)
- [Under stages, an empty late output did not bar a pass](stages-empty-late-output-passes.md)
- [A late update moved `first(x)` of a roll-up to the next window](stages-first-after-update.md)
- [`first(x)` of merged sessions was not the first to arrive](stages-first-of-merged-sessions.md)
- [A record that the job held for long became a stranger](stages-forget-held-records.md)
- [Under stages, an output could end with a window's older total](stages-ignore-update-order.md)
- [A model stage took the job's key for the contract's](stages-model-key-unchecked.md)
- [A model on a union was told that each record came from the first stream](stages-model-wrong-input-name.md)
- [Only the first window of a graph got late events](stages-second-window-lateness.md)
- [Under stages, any rolled-back row passed in an at-least-once output](stages-skip-rolled-back-rows.md)
- [Under stages, an upsert owed every row](stages-upsert-owes-every-row.md)
- [Under stages, a zombie's stale upsert passed](stages-upsert-stale-row-passes.md)
- [A run that stopped early left an older pass in its reports](stale-green-reports.md)
- [A source that started an hour back failed with long windows](start-time-hour-ago.md)
- [A source that started from "this hour" or "today" passed](start-time-rounded.md)
- [An assigner with a subtask that got no records passed](starved-assigner-never-fires.md)
- [A static DocumentBuilder, Deflater or StringWriter passed](static-jdk-objects.md)
- [All tasks shared one value of a thread-local](static-thread-local.md)
- [A sink that dropped a row after three failed appends passed](store-append-never-fails.md)
- [A key that reached the wrong task passed in seeds with shortcuts](stray-key-passes-with-shortcuts.md)
- [A right job that added events up before its window failed with `lost`](sums-before-the-window-are-lost.md)
- [`--supersede` cancelled another branch's gate](supersede-cancels-other-branch.md)
- [A swallowed error of a `KafkaSink` was found half as often as in 0.5.0](swallowed-send-found-half-as-often.md)
- [A job that swaps two lists, or two `bytes` fields, passes](swapped-lists-pass.md)
- [All ids of a record were equal](swapped-uuid-fields-pass.md)
- [A table's columns did not match a model's fields or a query's timestamps](table-columns-under-model.md)
- [A time of day in the wrong unit passed](time-of-day-unit-passes.md)
- [A timer that fired only after the last record counted as tested](timer-fired-in-final-wait-passes.md)
- [A tombstone in another partition than its row passed](tombstone-in-other-partition.md)
- [A crowd of connections was taken for a failed disk](too-many-open-files.md)
- [A short time to live counted as a test of its long namesake](ttl-namesake-lifts-bar.md)
- [An upgrade that no trial tried was not listed](uid-change.md)
- [A leader that its followers could not call took no new jar](uncallable-leader-takes-no-jars.md)
- [After an upgrade, an unchanged commit was refused for having "another spec"](unchanged-commit-refused-after-upgrade.md)
- [A job that copied a union of records byte for byte failed every trial](union-branch-rounded-as-another.md)
- [Bindings, stubs and tables that named nothing were taken and ignored](unknown-names-accepted.md)
- [More files counted as build stamps than the manual lists](unlisted-stamps-ignored.md)
- [A worker that was unpacked over an older release failed every right Flink job](unpacked-over-old-release-fails-right-job.md)
- [A static scratch object that was cleared after use passed](unseen-static-races.md)
- [A trial that never made a state counted as having seen it expire](untested-expiry-passes.md)
- [The case of a failed upgrade passed with nothing fixed](upgrade-case-passes-with-spec.md)
- [Offsets crossed from `FlinkKafkaConsumer` to `KafkaSource`](upgrade-consumer-to-source.md)
- [The upgrade was dropped in silence for a label that was first sent without it](upgrade-flag-ignored-on-known-label.md)
- [The upgrade from the copied guard kept a drained savepoint's end of time](upgrade-from-drained-copy-drops-all.md)
- [An upgrade was held to the heap's rules, whatever backend the job named](upgrade-ignores-backend.md)
- [A sick machine that was upgraded within 4 s was its own second witness](upgraded-worker-confirms-its-side-worker.md)
- [Slow uploads ran the coordinators out of heap](uploads-exhaust-heap.md)
- [Pages of large verdicts ran the coordinators out of heap](verdict-pages-exhaust-heap.md)
- [`verdicts --outcome fail` missed a seed that failed in its rerun](verdicts-hides-failed-rerun.md)
- [A version with no share was never tested, and nothing said so](version-without-share-passes.md)
- [The main methods of two versions shared one process](versions-share-a-process.md)
- [An addition that had waited wrote the old members into the clients' files](waiting-add-publishes-stale-members.md)
- [A walk saw a value that the job had overwritten, if it named no backend](walk-sees-overwritten-value.md)
- [A watermark that waited five minutes for five seconds passed under a query and `compare`](watermark-minutes-behind-passes.md)
- [A watermark that waited less than a minute too long passed under a query and `compare`](watermark-seconds-behind-passes.md)
- [A rescale from an unaligned checkpoint passed, though Flink drops events in it](watermarks-in-flight-not-replayed.md)
- [Every `decimal(38, 18)` was nearly zero](wide-decimal-is-always-zero.md)
- [A promoted field never needed its new type](widened-field-stays-narrow.md)
- [Wiped founders founded a grown cluster anew](wiped-founders-start-empty-cluster.md)
- [A worker that was wiped while it ran kept a broken side worker](wiped-worker-breaks-side-worker.md)
- [Under a later leader, a worker whose cache was emptied could not write its jar again](wiped-worker-lacks-index-under-new-leader.md)
- [A worker that was wiped while it ran could fetch nothing](wiped-worker-never-recovers.md)
- [The wire rounded a large integer in a `double`](wire-rounds-long-in-double.md)
- [A job that windowed by the wrong timestamp field passed](wrong-timestamp-field-passes.md)
- [Some rows of a rolled-back history were not held to that history](zombie-rows-unchecked.md)
- [A right job that drops stale events failed over the longer span, even without faults](longer-span-sends-old-events.md)
- [A walk of map state moved to another key or namespace](walk-of-a-map-changes-its-namespace.md)
- [A sample's ids lost their form in its copies](sample-ids-lose-width.md)
- [A sample's time in a string was drafted as an id, and finer times did not move](sample-time-as-text.md)
- [A draft ignored the patch of a deployment's image](deployment-patch-ignored.md)
- [A job with an old connector or plain Iceberg got no verdict](old-connector-does-not-link.md)
- [A script's sample could not have a null](script-sample-with-nulls.md)
- [An exception of the harness was thrown into the job's database driver](harness-exception-reaches-the-driver.md)
- [A sample's later copies hid lost and aborted records](later-copies-hide-a-loss.md)
- [A sink of Parquet was drafted as Avro](draft-of-parquet-says-avro.md)
- [A uid that main draws broke the harness](drawn-uid-breaks-the-harness.md)
