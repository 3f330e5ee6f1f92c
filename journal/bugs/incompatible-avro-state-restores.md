# State that Flink refuses to restore is restored

Status: fixed.

**Found by** a model, testing versions and upgrades. A release made an optional field of an Avro accumulator required. Only trials on Flink's own backend failed, 4 of 100.

**Cause.** The storage built for simulation kept the serializer that a checkpoint's snapshot restores, and asked it for a new snapshot. Avro's takes its schema from the class that is loaded now, so the new schema was compared with itself. Keys had the same fault.

**Fix.** `storage/Format` keeps the saved snapshot for keys, namespaces and values, and Flink's rule is asked with that. It costs nothing.

**Test.** `SavedFormatsTest`.
