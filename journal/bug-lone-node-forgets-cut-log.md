# A lone node forgets verdicts if its log is cut

Status: open.

**Found by** a model, testing the operator's tools.

**Kind:** loss.

**Promises:** a damaged file stops the node, one verdict for a seed. A cluster of one acknowledges 40 verdicts, each in a report of its own, and is killed. Its open log
segment then loses its second half.

**Expected:** the node has all 40, or stops and names the file.

**Happens:** it is ready, lists about half, and saves other verdicts for the rest.

**Cause:** LoneLog notes one early index for each segment, and SegmentCheck takes any later cut for a torn write.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run operator/lone-node-forgets-cut-log` shows it on the packaged product.
