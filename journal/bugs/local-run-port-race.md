# A local run failed when its port was taken

Status: fixed in 0.6.0.

Found by the build, in a run of `RunawayIT`: "Address already in use", and exit code 3.

**Cause.** A local run draws free ports, and binds them a second later.

**Fix.** If either is taken, it draws others, up to ten times, and turns its clients there.

**Test.** `LoopbackCoordinatorTest`, for each of the two ports.

**Left.** `cluster up` writes its ports into files, and still reports a taken one. The tests' own clusters draw ports in the same way, and in 0.9.0 `MayStopTest` lost one between its trial bind and its real one. They now keep off each other's ports, by holding the UDP ports of the same numbers (`PortClaim`). Another program can still take one.

**Cost.** None unless a port is taken.
