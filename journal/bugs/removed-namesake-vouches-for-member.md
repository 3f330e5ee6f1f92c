# A removed node answered for the member that now had its name

Status: fixed in 0.6.0.

**Found by** a model, testing the operator's tools. c was removed and added again on another host, and the old host came back.
With one disk of three wiped, a and b served without the new c, and lost 100 verdicts.

**Cause.** A rejoining node asks every address that its file or any log has named, and counted the answers by name alone.

**Fix.** An answer counts only if it came from the address that the newest log has for that name. `declare-gone` goes by the same
rule. A name may still be used again, as a StatefulSet needs; an old disk at the same address is just an old disk.

**Test.** `NamesakeTest`. The rejoin model now leaves half of its removed nodes running, though it uses no name twice.

**Cost.** None.
