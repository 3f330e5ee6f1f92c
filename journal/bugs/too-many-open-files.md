# A crowd of connections was taken for a failed disk

Status: fixed in 0.6.0.

Found by a model, testing the core.

**How it showed.** With `ulimit -n 512` and 400 connections, fetching a chunk ended the leader, and then the next.

**Cause.** Connections had no limit, and any `IOException` from a chunk or the state meant a failed disk.

**Fix.** `Descriptors` shares them out: half to connections, and an eighth each to relays, spooled bodies and RocksDB's tables. `Doorway` turns away
connections past that, and closes idle ones sooner while it is nearly full. "Too many open files" in a request is a 503.

**Test.** `OverloadTest`, and the find's script.

**Left.** The error is known by its English text. The log still stops a node that cannot open a segment, which now takes a shortage that callers did not cause.

**Cost.** A node serves half as many connections as it has descriptors.
