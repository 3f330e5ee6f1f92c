# A damaged Avro record is a sound one of an older version

Status: fixed.

**Found by** a model, testing versions and upgrades. Three versions in plain Avro each appended a field. One trial in six failed a right job for counting a damaged record.

**Cause.** Damage cuts a record anywhere. A cut between two fields can leave, byte for byte, a record of an older version.

**Fix.** The cut moves back until no version's schema reads exactly what is left. Other cuts stay, so only such seeds have other inputs.

**Dropped.** Cutting until no version reads even a prefix would spare a job that takes half a new record for a whole old one.

**Test.** `OutputSchemasTest.noDamagedRecordIsASoundOneOfAnotherVersion`.
