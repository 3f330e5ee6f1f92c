# A schema version that the recording lacks goes untested

Status: fixed in 0.10.0.

**Found by** a model, testing the connectors.

**How it showed.** The contract has two versions, in cents and in mills, and the recording only the first. A job that takes mills for cents passes, with its values called proved.

**Cause.** `VersionGaps` lifts its bar for every input that has a log, and nothing asks for that version on generated events.

**Fix.** `GeneratedTwin` runs the job on generated events whenever a log lacks a version. If it fails on those, and passes on the log's own versions, the trial is inconclusive and names the finding. If it cannot run on generated events at all, the version stays owed until it has a share of 0.

**Test.** `ValuesBehindLogsIT.aVersionThatNoRecordHasIsTriedOnGeneratedEvents` and `andStaysOwedIfTheJobRefusesThose`.
