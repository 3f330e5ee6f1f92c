# A restore that was killed cannot be repeated

Status: fixed.

**Found by** a model, testing the operator's tools. After a kill, `cluster up --restore` said that the folder already held a cluster's credentials.

**Cause.** The credentials counted as finished before the restore began.

**Fix.** The restore is the last step of making them, and so is the landmark of `init --for-restore`. A file `.restoring` names the backup until the cluster first serves. A repeat begins again, or only starts the nodes if the restore had ended. Without `--restore`, a half-restored folder is refused, so no empty cluster takes its place.

**Cost.** None.

**Test.** `UpCommandTest` stops the restore with a bad backup. The find's script used a real kill.
