# Rows that were left two folders under `_work` counted as committed

Status: fixed.

**Found by** a model, testing the fixes to files. A team's own sink never moved its files out of `_work/ID/` or `ID.tmp/`, and passed.

**Cause.** Nothing says where a reader starts, so [higher folders counted as hidden only by seven names](file-in-hidden-folder-counts-as-committed.md).

**Fix.** The default is turned round: each hidden folder on the path counts. Only those above a visible folder that the sink names in its code or fields do not, nor one directly in a home folder.

**Cost.** A right sink whose folder lies under another hidden one fails, unless it holds that path as one text.

**Test.** `FoldersTest`.
