# A team that knows a chunk's digest can claim it, and read it

Status: fixed.

**Found by** a model, testing the fixes to the cluster. A team submitted a run that named another team's chunk, uploaded nothing, and could then read it.

**Cause.** A submit took any chunk that the cluster held, and a team [may read its commits' chunks](reader-gets-other-teams-records.md).

**Fix.** A chunk counts as missing for a team unless the team may read it, or has just sent its bytes to this leader (`Uploads`). Clients already upload what is missing, so none changes. That also keeps a team from asking whether another has some chunk.

A part of a jar's list of entries could be read by its digest alone. It now needs the right to that jar.

**Options that lost.** A challenge that proves possession saves the upload, but needs new clients. Recording uploads in the log would write an entry for each chunk.

**Cost.** Only with several teams. Each uploads a shared library once, and an upload that an election interrupts begins again. Such a chunk costs a scan of the runs.

**Test.** `AccessTest.aTeamNamesOnlyChunksThatItHasSentOrMayRead`.
