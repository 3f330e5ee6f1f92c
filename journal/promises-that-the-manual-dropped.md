# The promises that the manual had dropped

The rewrite for 0.7.0 left out about two dozen promises of 0.6.0. A model that had not written the code tried them on a real cluster of 0.8.0.

| Result | Promises | Where they stand |
|---|---|---|
| They hold | A backup begins again under a new leader. A half-restored folder does not start. A damaged chunk is never served. A node stops at an unknown format, and an older one cannot join. A new member gets the leader's policy. A repeated submit gets its run, even a cancelled one. A local run leaves nothing after `kill -9`. `--detach` loads the job first. A failure exits with 1 after a cancel | In the manual again |
| They hold, as far as they were tried | Expiry is not early, and spares shared chunks. Runners end with their worker | In the manual again |
| They hold | 200 trials behind 40 larger runs ended in 7 s, on stubs. `add-harness` refuses a cut folder. Editing `grants` adds or revokes a token. A status costs the same at any size. An old report says "no result" from the start | Only here |
| They were given up | Any token submits anything. `/v1/harnesses` lists `running`. Runners stay warm for the next commit | The changelog |
| Not tried | A runaway trial's second try, a recheck on another worker, explaining that gives way within 4 s, relaying after 3 s, and a long upload's place | Nowhere |
