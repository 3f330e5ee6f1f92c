# After an upgrade of Tidemark, the job's upgrade was skipped

Status: fixed in 0.6.0.

Found by a model, testing the release's own upgrade. With one spec file, a commit that passed on 0.5.0 had "another contract", so the next, which could not restore its state, passed.

**Cause.** Stored contracts were compared whole. This release stores more of what it infers, such as the alphabet of a key.

**Fix.** Between harness versions, only the terms that both specs spell out are compared, less the inputs' fields and the formats. A list of today's differences would have gone stale at the next one.
In doubt the upgrade now runs, so a mistake here shows as a failure, and not as a pass.

**Test.** `PlainMeaningTest`, which fails with the fix taken out, and the script that found it. Each example's spec, as 0.4.0 and 0.5.0 store it, was also compared with this release's reading of the same file: all 21 agree, where 13 did not before.

**Cost and limits.** If the inputs change in the very commit that first runs on a new version, or the new version finds a mistake in the old jar, the old jar fails the run. The command names the cure.
