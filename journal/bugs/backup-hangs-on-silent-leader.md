# `cluster backup` hung when the leader fell silent

Status: fixed in 0.6.0.

**Found by** a model, testing the operator's tools. It printed nothing, whatever `--patience` said, and would have waited twelve
hours.

**Cause.** The call was neither overdue nor given up before its twelve hours were over, and a client that only reads never learns
that its peer is gone.

**Fix.** A call is overdue when no byte of its answer has come for a moment. The backup then asks the coordinators as other calls
do, and begins again if another leads or the leader has restarted. It fails if the leader answers nothing for as long as the
patience. A leader that answers may take as long as it needs to check a large state.

**Test.** `BackupCallTest`, with a firewall that begins to drop after a megabyte.

**Cost.** An election while the backup is being prepared makes it begin again. If only its one connection is dropped in silence,
while the same leader answers others, it still waits twelve hours.
