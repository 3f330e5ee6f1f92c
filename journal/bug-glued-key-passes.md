# No two keys read alike when their parts are joined

Status: open.

**Found by** a model, testing jobs of common shapes.

False pass.

**Expected:** a job that keys by shop + "" + item fails where the spec says that shops are 1..500 and items 1..20,000: shop 1's item 23 and shop 12's item 3 share a
total.

**Happens:** it passes with the default 1,000 keys, and nothing is listed. It fails if both ranges are 1..32.

**Cause:** KeyParts and KeySpace spread about 32 values evenly over each part's range, the same in every seed. No two keys are made to read alike when they are joined.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run public/glued-key-passes` shows it on the packaged product.
