# The shipped containers ran jobs with no isolation

Status: fixed.

Found by a model, reading the deployment files. Under Kubernetes' `RuntimeDefault` profile, or Docker's, a job could read `worker.yaml`, change cached jars and call the coordinators as a worker.

**Cause.** Those profiles forbid user namespaces. `RunnerBounds` logged one warning, and went on.

**Fix.** Such a worker does not start, and says why. `--no-isolation` still lets it. `demo` passes that, since it runs only our example, and a local `run` never isolated.
The tests set `TIDEMARK_ISOLATION=optional`, so that they isolate wherever they can. I first meant to give them `--no-isolation`, but then no test would have run a job isolated.
`workers.yaml` and the Dockerfile's instructions lift the seccomp and AppArmor profiles. The container still has no capabilities, no root and no way to gain either.

A seccomp profile of our own would be narrower. It has to be installed on every node, and I had no container runtime to try one on.

**Cost.** The workers' pods no longer meet the `baseline` pod security standard. `cluster up` on macOS needs `--no-isolation`. No pod or container has been started from these files.

**Test.** `WorkerIT.aWorkerThatCannotIsolateDoesNotStart`.
