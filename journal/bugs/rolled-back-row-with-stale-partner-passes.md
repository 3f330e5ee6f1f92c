# A rolled-back row with a stale partner, or none, passed

Status: fixed.

**Found by** a model, reading what [an earlier fix](zombie-rows-unchecked.md) had left. Under `at-least-once`, a job wrote a total with no limit, though its checkpoint had one. It was rolled back, wrote the right row, and passed. Both rows stay in the topic.

**Cause.** Such a row could have any partner of its key that the log has.

**Fix.** If the window's newest on-time partner was in the checkpoint that the job went back to, the lost history had it too. An as-of row may have no older one.

**Cost.** One lookup for each such row. Partners that came after that checkpoint are still not followed, and a pass lists that.

**Test.** `LostHistoriesTest`. It had required this wrong job to pass. It now requires that only if the checkpoint lacks the partner.
