# An output that was split over two folders passed

Status: fixed.

**Found by** a model, testing versions. A new version wrote to `lake-dev/totals` for `lake/totals`, and the run proved that nothing was lost.

**Cause.** A trial gives each output one folder, and compared the real ones only between different outputs.

**Fix.** Two folders of one output bar a pass, within a version or across them, unless one reader sees both: one holds the other, or they are partitions of one folder, or lie in a folder with the output's name.

It is a hazard and no refusal, since a team may mean the move. It then lists `totals.path` under `assume.settings`.

**Test.** `OutputPlacesIT.anUpgradeToAnotherFolderOrClusterDoesNotPass`.
