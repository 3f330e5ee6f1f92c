# Isolating runners

**Problem.** A job that logged to an absolute path filled its workers' disks. Another pipeline's jar could not be fetched, the file stayed, and the machine was blamed.
Logging libraries and native code are outside the JVM's sandbox, and ran as the user who holds the worker's key.

| Option | Why not, or why |
|---|---|
| A user for each runner | It needs root |
| bubblewrap | It does just this, and is well kept. But it is not installed on most machines, so the default would be no isolation |
| Landlock or seccomp | Java 17 cannot call them without a native library for each platform |
| `unshare`, hiding the credentials | A list of what is secret misses the cloud's keys and Docker's socket |
| **`unshare`, with the runner's folder as its root** | Chosen. util-linux is everywhere, and only what is listed can be seen |

I first meant to make the root read-only. A logger's `/var/log/job.log` would then fail on a worker and work on a laptop. With a writable root it works, and is counted and removed with the rest.

[Until later](bugs/job-can-signal-its-worker.md), there was no PID namespace. Each step of `isolate.sh` is an `exec`, so the agent's child is the JVM, whose CPU time and memory the watchdog reads. The price is that a runner can see and signal its user's processes.

PostgreSQL refuses root, and a namespace that maps one user has no other to switch to. So a second user namespace makes the runner user 65534. That also takes its capabilities, and locks the mounts.

## The bound

| Option | Why not, or why |
|---|---|
| A tmpfs with a size | Large trials spill to save memory |
| `ulimit -f` | It bounds one file, and logs roll over |
| Project quotas | They need root, and a file system made for them |
| **The supervisor adds the files up** | Chosen. It works on macOS too. A runner can overshoot by what it writes in a quarter of a second |

Each look is one `statvfs`. The folder is walked only once the disk has lost an eighth of the bound, or after 200 looks. Files that are deleted but open count.
The rule that a trial is blamed only as the first in its runner charges the files to the right commit.

The default is the runner's part of half the free disk, but at least 4 GiB where the disk is that large. Otherwise a disk that others have filled would look like a greedy job.

## What isolation broke

- The search for two traces' first difference read files that the runner now writes in its own root. The supervisor moves them out.
- A file that `--runner-option` names was not there. Such files are now shown.
- A runner keeps seeing a `jars` folder that was deleted and made anew. It is replaced when that happens.

**Not tested:** a worker that is not root, and any kernel but one. The tests try only files and a listener of their own, and nobody has tried to break out.
