# Killed commands left secrets behind, and errors blamed the wrong thing

Status: fixed. Found by a model that killed the operator's commands at each rename, and cut their files in half. Nothing saved was lost.

| What happened | Why | Now |
|---|---|---|
| A killed `authority rotate` left a hidden file with the signing keys, and a killed `backup` a whole backup. Repeating the command removed neither | The temporary name was random, so nobody could tell whose it was | It is `FILE.DIGITS.partial`, is not hidden, and the next write of `FILE` deletes it |
| A cut `worker.yaml` gave "A certificate is not valid PEM" | PEM was parsed when TLS was set up, where the path is unknown | The files' records parse it, so the error names the file and the field |
| `cluster status` with an unknown token said "No coordinator leads" | A refusal counted as a coordinator that knows no leader | When none gives its status, the command prints their reasons |

Two other ways to clear partial files were weighed and not built. One fixed name lets two overlapping backups write one file, or
lets one publish the other's half. Sweeping the whole folder ends a live backup to another name. With the chosen way, the earlier of two
writers of the same file fails. Writers open the partial file without `CREATE`, or one could make it again without its private mode.

**What remains:** a killed backup whose name is never used again, such as one with a date, keeps its partial file until someone deletes it.
Only its owner can read it.

`ClusterFileTest` and `ClusterStatusCommandTest` hold the three. The finder's script, on real processes, failed four checks before the change and none after.
