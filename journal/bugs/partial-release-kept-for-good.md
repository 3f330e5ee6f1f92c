# A partly unpacked release was kept for good

Status: fixed in 0.6.0.

Found by a model, following up a suspect.

**How it showed.** `add-harness` took a copy of 0.4.0 that lacked its overlays, and then ignored the whole one. Replays blamed the job.

**Cause.** Any folder whose `--version` ran was packed, and the first copy won.

**Fix.** A copy with a broken jar is refused, and so is one of 0.4.0 or 0.5.0 with too few. A release that has every file of the kept copy and more
replaces it (`complete-harness-1`), which also mends a cluster that holds a part already.

**Test.** `KeptReleaseTest`, and the find's script.

**Left.** A later release has no list of its files, so a copy that lacks whole jars is taken until the whole one is added.

**Cost.** `add-harness` packs the release even if the cluster has it.
