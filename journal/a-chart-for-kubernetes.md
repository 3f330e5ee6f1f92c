# A chart for Kubernetes

## The problem

0.8.0 shipped three plain manifests. A real scheduler put three of their five coordinators on spot nodes of one zone, and put workers beside the coordinators' keys. Nothing scraped the metrics,
so KEDA would have scaled the workers to zero with no error. There was no way in for CI, no backup, and one pool of workers, so a new image ended every open run.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Which nodes are spot nodes | Read each cloud's label; let the operator label a pool | The operator's label. A list of clouds' labels is a guess, and fails open |
| Two zones only | Start anyway; leave pods pending | Pending, through `minDomains`. A majority in one zone is what we set out to prevent. `coordinators.zones` can say otherwise |
| Workers beside coordinators | A rule on each of 1,250 workers; one on the five coordinators | On the coordinators. The scheduler holds newcomers to it too |
| Updating coordinators | A rolling update; `OnDelete` | `OnDelete`. A real controller stopped `coordinator-4` while `coordinator-1` was down. Only `may-stop` knows the rule |
| A way in | A balancer and a name for each coordinator; one balancer | One. Clients go by the authority and not by names, and a follower already relays to a leader that its caller cannot reach |
| Restoring | An init container that restores into an empty disk; a job | A job, and no coordinators while it is set. The init container would restore an old backup into any disk that was wiped later |
| The queue by team and harness | Labels on `queued_core_seconds`; a new name | A new name. Users' queries take the maximum of the old one, which labels would have turned into the largest team's |

## What running it found

The control plane accepted the chart at the first try. The three mistakes were all in steps that I had only reasoned about:

- **The restore job could never have worked.** `cluster restore` resolved the coordinator's own name, which does not exist while its pod does not, and then crashed. The check was a second copy of the listener's, and is gone.
- **`may-stop` refused through the balancer.** It first asked each coordinator itself, and took those that it could not reach for down. With one address it now asks only the leader.
- **`helm install --take-ownership` failed on 0.8.0's stateful set,** with or without `--force-conflicts`, since the old update strategy's default stays behind. Deleting the set with `--cascade=orphan` first works, and restarts no pod.

For the first two, three real coordinators ran under names that the client could not resolve, behind a proxy that took them in turn. A run of 20 trials passed through it.
Prometheus scraped them with the chart's settings. The scaling query gave nothing before the first scrape, 0 when idle, and work only for the run's own release. The alerts for a stalled queue, a release with no workers,
a lost coordinator, a lost leader and no scrape each became pending when that happened. The other three were only loaded.

No kubelet ran. So the image, the init container, the mounts and the network policies are untried.
