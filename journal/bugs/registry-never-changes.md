# The schema registry never failed, and never gained a version

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** A deserializer that takes a failed call for a bad record passed 20 of 20. So did one that reads the versions once, in `open`.

**Cause.** A registry's call was answered at once, from a list that was complete before the job began.

**Fix.** An outage reaches the registry. In seeds with `changing-versions`, a subject lists a version only once a producer has written with it. The calls do not go through `remoteCall`, which would have made every source a target of the sink's faults.

**Test.** `RegistryTest` and `VersionsInUseTest`, which both fail without the fix. The two jobs now fail in 2 and in 8 of 20 trials.

**A wrong guess.** With one outage for the whole registry, the first job still passed: its serializer met the outage too, threw as it should, and the restart mended the loss. An outage now takes either the reads by id or the calls about subjects.

**Cost.** Listing a subject reads the input's events up to the newest version's first, once for each task.
