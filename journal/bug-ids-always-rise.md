# Generated ids always rise

Status: open.

**Found by** a model, testing jobs of common shapes.

False pass.

**Expected:** a deduplication that keeps only each card's highest id fails, since it drops a payment that was overtaken. The spec says only that ids differ, and that
events come up to 5 s out of order.

**Happens:** it passes, with loss "proved", and nothing is listed about the order of ids. It fails if a key's events are spread over partitions.

**Cause:** FieldRule.draw makes an id from Lane.serial(offset), so ids rise along each partition, also in CrossedPairs.revise, where the older event gets the higher id.
Under compare or a query a key stays in one partition, so no job ever sees a lower id after a higher one.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run public/ids-always-rise` shows it on the packaged product.
