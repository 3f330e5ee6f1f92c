spec: ${home}/examples/flink-risk/tidemark.yaml
set: [workload.events=4000, workload.keys=100]
jobs:
  window/right: {seeds: [0, 1, 2, 3]}
  window/gap-duplicate: {seeds: [0, 5], set: [pipeline.options.bug=gap-duplicate]}
  window/gap-loss: {seeds: [0, 1], set: [pipeline.options.bug=gap-loss]}
  window/recommit: {seeds: [0, 1], set: [pipeline.options.bug=recommit]}
  window/commit-on-snapshot: {seeds: [0, 1, 2], set: [pipeline.options.bug=commit-on-snapshot]}
  window/resend-on-lost-reply: {seeds: [0, 2], set: [pipeline.options.bug=resend-on-lost-reply]}
  window/swallowed-commit-error: {seeds: [1, 20], set: [pipeline.options.bug=swallowed-commit-error]}
  window/side-output-unguarded: {seeds: [0, 1, 2], set: [pipeline.options.bug=side-output-unguarded]}
  window/no-alignment: {seeds: [0, 4, 5], set: [pipeline.options.bug=no-alignment]}
  window/join-state-not-saved: {seeds: [0, 1], set: [pipeline.options.bug=join-state-not-saved]}
  window/watermark-not-restored: {seeds: [0, 1], set: [pipeline.options.bug=watermark-not-restored]}
  window/lateness-off-by-one: {seeds: [0, 7], set: [pipeline.options.bug=lateness-off-by-one]}
  window/late-dropped: {seeds: [0, 1], set: [pipeline.options.bug=late-dropped]}
  window/update-added-twice: {seeds: [0, 1], set: [pipeline.options.bug=update-added-twice]}
  window/dedup-by-value: {seeds: [0, 1, 8], set: [pipeline.options.bug=dedup-by-value]}
  window/unit-ignored: {seeds: [0, 1], set: [pipeline.options.bug=unit-ignored]}
  window/default-lost: {seeds: [0, 1], set: [pipeline.options.bug=default-lost]}
  window/leaky-guard: {seeds: [0, 5], set: [pipeline.options.bug=leaky-guard]}
  window/shared-transactional-prefix: {seeds: [0, 1], set: [pipeline.options.bug=shared-transactional-prefix]}
