spec: ${home}/examples/reference/tidemark.yaml
set: [workload.events=6000, workload.keys=100]
jobs:
  window/right: {seeds: [0, 1, 2, 3]}
  window/gap-duplicate: {seeds: [0, 1, 5], set: [pipeline.options.bug=gap-duplicate]}
  window/gap-loss: {seeds: [0, 1, 4], set: [pipeline.options.bug=gap-loss]}
  window/recommit: {seeds: [0, 1, 2], set: [pipeline.options.bug=recommit]}
  window/commit-on-snapshot: {seeds: [0, 1, 2, 16], set: [pipeline.options.bug=commit-on-snapshot]}
  window/exact-notice: {seeds: [0, 1, 2], set: [pipeline.options.bug=exact-notice]}
  window/abort-discards: {seeds: [0, 1, 16], set: [pipeline.options.bug=abort-discards]}
  window/resend-on-lost-reply: {seeds: [0, 1, 2], set: [pipeline.options.bug=resend-on-lost-reply]}
  window/swallowed-commit-error: {seeds: [0, 1, 20], set: [pipeline.options.bug=swallowed-commit-error]}
  window/transaction-id-reuse: {seeds: [0, 3, 16], set: [pipeline.options.bug=transaction-id-reuse]}
  window/rescale-drops-pending: {seeds: [0, 1, 33], set: [pipeline.options.bug=rescale-drops-pending]}
  window/no-final-commit: {seeds: [0, 1, 2], set: [pipeline.options.bug=no-final-commit]}
  window/side-output-unguarded: {seeds: [0, 2, 3, 18], set: [pipeline.options.bug=side-output-unguarded]}
  window/no-alignment: {seeds: [0, 1, 4], set: [pipeline.options.bug=no-alignment]}
  window/offset-off-by-one: {seeds: [0, 1, 23], set: [pipeline.options.bug=offset-off-by-one]}
  window/snapshot-aliasing: {seeds: [0, 1, 13], set: [pipeline.options.bug=snapshot-aliasing]}
  window/timers-not-restored: {seeds: [0, 1, 2], set: [pipeline.options.bug=timers-not-restored]}
  window/join-state-not-saved: {seeds: [0, 1, 2], set: [pipeline.options.bug=join-state-not-saved]}
  window/max-watermark: {seeds: [0, 16, 28], set: [pipeline.options.bug=max-watermark]}
  window/watermark-not-restored: {seeds: [0, 1, 3], set: [pipeline.options.bug=watermark-not-restored]}
  window/lateness-off-by-one: {seeds: [0, 1, 7], set: [pipeline.options.bug=lateness-off-by-one]}
  window/late-dropped: {seeds: [0, 1, 2], set: [pipeline.options.bug=late-dropped]}
  window/late-both-routes: {seeds: [0, 1, 2], set: [pipeline.options.bug=late-both-routes]}
  window/update-added-twice: {seeds: [0, 1, 2], set: [pipeline.options.bug=update-added-twice]}
  window/idle-under-backpressure: {seeds: [0, 1, 3], set: [pipeline.options.bug=idle-under-backpressure]}
  window/negative-time: {seeds: [0, 1, 9], set: [pipeline.options.bug=negative-time]}
  window/dedup-by-value: {seeds: [0, 2, 10, 24], set: [pipeline.options.bug=dedup-by-value]}
  window/unit-ignored: {seeds: [0, 1, 2], set: [pipeline.options.bug=unit-ignored]}
  window/default-lost: {seeds: [0, 1, 2], set: [pipeline.options.bug=default-lost]}
  window/fields-by-position: {seeds: [0, 1, 2], set: [pipeline.options.bug=fields-by-position]}
  window/rollback-misreads-state: {seeds: [0, 1, 2], set: [pipeline.options.bug=rollback-misreads-state]}
