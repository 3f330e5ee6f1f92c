# Workers that came together stopped the cluster

Status: fixed in 0.6.0.

Seen with [a thousand workers](../a-thousand-workers.md), and reproduced on one machine by a model, testing the core.

**How it showed.** 110 idle workers started at once against three coordinators on two busy cores. A minute later no read was answered.

**Cause.** Handshakes starved the requests of callers that were already in. Those then took the leader for cut off, dropped their connections, probed the
followers ten times a second, and had them relay, all of which made more handshakes.

**Fix.** `Doorway` lets a connection in only while fewer handshakes are computing than half the cores, the newest first. One that has waited a second
gets a TLS alert, which costs nothing and which the client reads as `overloaded`: it stays with that node, and backs off with jitter to 4 s. A node that
answers any call is not unreachable, and one that answers probes slowly gets fewer.

**Test.** `OverloadTest` and `AttemptsTest` show the parts. The collapse itself depends on the machine, so only the find's script shows it.

**What failed.** My first doorway gave 16 handshakes a turn of 250 ms each. On starved cores they took longer, so turns ran out and more came in. The
script said "mended" on 2 reads of 3, while a trace showed the collapse going on. Counting only handshakes that are not waiting for their client ended it.

**Measured,** once each, with stub workers in one JVM on a machine loaded to about three times its cores: those 110 were all in after 20 s, and reads were
answered from 14 s on.

Later, once: 1,000 such workers and 80 slow uploads of 8 MB started together against three new coordinators that shared 8 cores. No node ended and none was deposed, and all uploads were accepted. A client that wrote and read
twice a second waited at most 2.9 s. The last worker was in after 42 s; their JVM ran on other cores, at a load of four times their number.

**Cost.** Under a crowd, a client that is not Tidemark's may see a refused handshake, and must try again.
