# Sixteen long lists at once kill the leader

Status: fixed.

**Found by** a model, testing large and odd input. Each request had under 8 MiB and two million short strings. One at a time they got 400; together they filled the heap, and then the next leader's.

**Cause.** `Bodies` budgeted a request's bytes. Its objects take about twelve times as much, and were made on as many threads as there were.

**Fix.** Before any `POST` is parsed, on HTTP or on a worker's stream, one pass counts its tokens without building anything. The request holds 64 bytes for each, and twice its length, of a budget of a quarter of the heap, or is told to back off.

A limit on each list while it is parsed was dropped: every route and every later field would need its own. A cap on one request's tokens bounds nothing for many callers.

**Cost.** A second scan of each body over 16 KiB. It was not timed.

**Test.** `ParsedBodiesTest`.
