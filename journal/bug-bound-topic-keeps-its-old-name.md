# Rows may go to a bound topic's other name

Status: open.

**Found by** a model, testing the clients and connectors.

**Kind:** false pass.

**Promises:** docs/flink-connectors.md ("Tidemark refuses a job that uses any other topic"). The spec binds the topic prod.copies to the output copies. The job's
serializer forgets its prefix, and writes to "copies".

**Expected:** no pass, as for any other wrong topic.

**Happens:** PASS, though prod.copies got no row.

**Cause:** Topics.named keeps the contract's own name beside the bound one, against its comment.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sinks/bound-topic-keeps-its-old-name` shows it on the packaged product.
