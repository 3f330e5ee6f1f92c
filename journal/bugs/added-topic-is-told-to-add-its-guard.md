# A guarded job that added a topic was told to add its guard

Status: fixed.

**Found by** a model, testing right jobs. Under `--upgrade-from-deployed`, a commit that read one more topic into its window was inconclusive, and the cure was to add the guard that it had.

**Cause.** The guard rightly restores nothing after a change of inputs. The restore that judges no rows saw the lost watermark only with both releases, and so blamed the commit.

**Fix.** That restore excuses a lost watermark. No job could do better there, and the commit's own trials still test its guard. `explain` now says when a guard restores nothing.

**Cost.** A too-late event can reopen a window in that one deployment, as the manual says.

**Test.** `BareRestoreTest`.
