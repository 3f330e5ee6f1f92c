# `declare-gone` presents a retired key

Status: fixed.

**Found by** a model, testing the fixes to the cluster. No release had it. After a replacement and a rotation, the command took the former member's file.

**Cause.** [It](bug-revoked-admin-declares-member-gone.md) took the first folder in the listing.

**Fix.** It takes the file that was written last. In a copy that lost its times, `--config` still chooses.

**Test.** Only the finder's script. It has no quick test yet.
