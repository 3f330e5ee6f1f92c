# A sink that dropped a row after three failed appends passed

Status: fixed in 0.6.0.

**Found by** a model, trying the suspects of the last release.

**How it showed.** Such a sink passed six of six seeds with an outage. `StoreClient.append` never failed, so a sink's handling of its errors never ran.

**Cause.** The simulated client wrote straight to the store.

**Fix.** An append is a call over the network like any other. It can be refused, lose its reply, land late and meet an outage. It declares no checked exception, and adding one would break every sink that calls it, so the failure comes in an `UncheckedIOException`.

**Test.** `OutagesIT`, rows `append` and `commit`. The second shows that three tries at a commit were already found.

**Cost.** Each append takes 1 to 8 ms of simulated time, so such a job's traces change. `Store.unguarded` on the Tidemark API still never fails.
