# Records of an old schema were played under the id of the new one

Status: fixed.

Found by a model, testing recorded inputs and chains. A field had been renamed, and a job that loses it in every old record passed on a dump of which half was old.

**Cause.** The id in the frame was thrown away, and each record went to the newest version that could decode its bytes.

**Fix.** Each id gets one version for the whole file: the one that a line with that id names, or else the only one that decodes its records. A file is refused if several do, or if two ids are left with one.

**Dropped.** Matching rising ids to rising versions. A registry gives a schema the id that it has under any subject, and a dump may hold only one.

**Cost.** Some dumps need `"version"` on one line of each id.

**Test.** `RecordedFileTest.anIdHasOneVersionAndIsRefusedIfItsBytesDoNotTellWhich`.
