# A backup on a dead connection waits twelve hours

Status: open.

**Found by** a model, testing the operator's tools.

**Kind:** hang.

**Promise:** commands retry for --patience. A firewall forgets the backup's one connection after 5 MB, in silence. New connections work.

**Expected:** `cluster backup --patience 10` begins again, or fails, within a minute or two.

**Happens:** it prints nothing and waits, for 12 hours.

**Cause:** Failover.stream gives up only if the leader answers no probe, so only Administration.BACKUP_MILLIS is left.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run operator/backup-waits-twelve-hours` shows it on the packaged product.
