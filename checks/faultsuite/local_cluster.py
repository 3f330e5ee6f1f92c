"""A cluster from `cluster up`, with the faults and the record that the scripts beside it share.

Clusters take free ports, or ten each from $FIRST_PORT on if that is set.
"""
import collections, contextlib, hashlib, http.client, itertools, json, os, pathlib, random, re, shutil, signal, ssl
import subprocess, threading, time, urllib.parse

COORDINATORS = [f"coordinator-{number}" for number in (1, 2, 3)]
ports = itertools.count(int(os.environ["FIRST_PORT"]), 10) if "FIRST_PORT" in os.environ else None


class Record:
    """What was sent and got, one JSON object a line, and the rules that were held against it."""

    def __init__(self, folder):
        folder.mkdir(parents=True)
        self.file = (folder / "history.jsonl").open("w", buffering=1)
        self.lock, self.events = threading.Lock(), []
        self.checked, self.broken = collections.Counter(), collections.defaultdict(list)

    def add(self, kind, start, **fields):
        event = dict(kind=kind, start=start, end=time.monotonic(), **fields)
        with self.lock:
            self.events.append(event)
            print(json.dumps(event), file=self.file)
        return event

    def of(self, kind):
        return [event for event in self.events if event["kind"] == kind]

    def require(self, holds, rule, evidence):
        with self.lock:
            self.checked[rule] += 1
            if not holds:
                self.broken[rule].append(str(evidence)[:600])

    def summary(self):
        """Prints each rule, and returns the exit code."""
        print("Faults:", dict(collections.Counter(fault["what"] for fault in self.of("fault"))))
        for rule, times in self.checked.items():
            broken = self.broken.get(rule)
            print(f"BROKEN {len(broken)} of {times}: {rule}: {broken[0]}" if broken else f"held {times}: {rule}")
        return 1 if self.broken else 0


class Cluster:
    def __init__(self, home, folder, record):
        self.home, self.folder, self.record = home, folder, record
        self.starting = threading.Lock()

    def command(self, *words, home=None):
        words, start = [str(word) for word in words], time.monotonic()
        done = subprocess.run([(home or self.home) / "bin/tidemark", *words], capture_output=True, text=True)
        reply = json.loads(done.stdout) if "--json" in words and done.stdout else {}
        return self.record.add(
            "command", start, words=words, code=done.returncode, reply=reply,
            text=done.stderr[-2000:] + ("" if reply else done.stdout[-2000:]))

    def client(self, *words, home=None):
        return self.command(*words, "--cluster", self.folder / "client.yaml", home=home)

    def up(self, *options, home=None):
        """Starts the nodes that are down, from that release."""
        if ports and not self.folder.exists():
            options += ("--port", next(ports))
        with self.starting:
            done = self.command("cluster", "up", "--dir", self.folder, *options, home=home)
        self.record.require(done["code"] == 0, "cluster up restarts what is down", done["text"])
        self.urls = re.findall(r'"(https://.*)"', (self.folder / "client.yaml").read_text())
        self.token = re.search(r'token: "(.*)"', (self.folder / "reader.yaml").read_text())[1]
        self.tls = ssl.create_default_context(cafile=self.folder / "ca.pem")

    def down(self):
        self.command("cluster", "down", "--dir", self.folder)

    def admin(self, *words, home=None):
        return self.command("cluster", *words, "--cluster", self.folder / "admin.yaml", home=home)

    def may_stop(self, node, home=None):
        return self.admin("may-stop", node, home=home)

    @contextlib.contextmanager
    def watched(self, home=None):
        """Has the fault suite read the cluster, and hold the reads to its rules. End with `restart_without`."""
        classes = f"{home or self.home}/lib/*:{path(__file__).parent}/target/faultsuite.jar"
        java = pathlib.Path(os.environ["JAVA_HOME"], "bin/java") if os.environ.get("JAVA_HOME") else "java"
        with subprocess.Popen([java, "-Xmx2g", "-cp", classes, "dev.tidemark.faultsuite.Main", "--watch", "--dir", self.folder],
                              stdin=subprocess.PIPE) as suite:
            yield
        self.record.require(suite.returncode == 0, "all reads keep the fault suite's rules", "see above")

    def restart_without(self, workers, home=None):
        """With no worker left, nothing can compute a lost verdict again."""
        self.kill("all nodes killed", *map(self.pid, COORDINATORS + workers))
        self.up("--workers", 0, home=home)

    def check_replay(self, run, verdict, rule, home=None):
        out = self.folder / "replays" / f"{run}-{verdict['seed']}"
        done = self.client("replay", "--run", run, "--seed", verdict["seed"], "--out", out, home=home)
        sums = [hashlib.sha256(file.read_bytes()).hexdigest() for file in (out / "trace.bin", out / "outputs.bin") if file.exists()]
        self.record.require(sums == [verdict["traceSha256"], verdict["outputSha256"]]
                            and done["code"] == ["pass", "fail", "inconclusive"].index(verdict["outcome"]), rule, done)
        shutil.rmtree(out, ignore_errors=True)

    def get(self, path, url=None, redirects=1):
        """Asks one coordinator on a new connection. Returns None if it gives no answer."""
        where = urllib.parse.urlsplit(url or random.choice(self.urls))
        connection = http.client.HTTPSConnection(where.netloc, timeout=2, context=self.tls)
        try:
            connection.request("GET", path, headers={"Authorization": "Bearer " + self.token})
            reply = connection.getresponse()
            body = reply.read().decode()
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()
        if reply.status == 307 and redirects:
            return self.get(path, reply.getheader("Location"), redirects - 1)
        if reply.status in (307, 503):
            return None
        self.record.require(reply.status == 200, "a sound read gets no error", (path, body))
        if reply.status == 200:
            return body if path == "/metrics" else json.loads(body)

    def read(self, path):
        return wait_for(lambda: self.get(path), path)

    def verdicts(self, run):
        saved, start = [], 0
        while start is not None:
            page = self.read(f"/v1/runs/{run}/verdicts?from={start}")
            saved, start = saved + page["verdicts"], page.get("next")
        return saved

    def leader(self):
        def ask():
            nodes = [self.get("/v1/node", url) for url in self.urls]
            leaders = [node["id"] for node in nodes if node and node["role"] == "leader"]
            return len(leaders) == 1 and all(node and node["ready"] for node in nodes) and leaders[0]
        return wait_for(ask, "one leader, and all ready")

    def pid(self, node):
        return int((self.folder / node / "pid").read_text())

    def runners(self, worker):
        return subprocess.run(["pgrep", "-P", str(self.pid(worker))], capture_output=True).stdout.split()

    def kill(self, what, *pids):
        self.record.add("fault", time.monotonic(), what=what)
        send(signal.SIGKILL, pids)
        time.sleep(0.5)

    def wipe(self, node):
        self.kill(node.split("-")[0] + " wiped", self.pid(node))
        shutil.rmtree(self.folder / node / "data", ignore_errors=True)  # A mount point stays.

    @contextlib.contextmanager
    def paused(self, what, *pids):
        self.record.add("fault", time.monotonic(), what=what)
        send(signal.SIGSTOP, pids)
        try:
            yield
        finally:
            send(signal.SIGCONT, pids)

    def pause(self, what, seconds, *pids):
        with self.paused(what, *pids):
            time.sleep(seconds)


def send(number, pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):  # A worker replaces its runners as it sees fit.
            os.kill(int(pid), number)


def wait_for(ask, what, seconds=120):
    deadline = time.monotonic() + seconds
    while not (answer := ask()):
        if time.monotonic() > deadline:
            raise TimeoutError(what)
        time.sleep(0.1)
    return answer


@contextlib.contextmanager
def meanwhile(record, *steps):
    """Repeats each step in a thread of its own until the block ends."""
    ended = threading.Event()

    def repeat(step):
        try:
            while not ended.is_set():
                step()
        except Exception as error:
            record.require(False, "the load and the faults go on", repr(error))

    threads = [threading.Thread(target=repeat, args=[step]) for step in steps]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        ended.set()
        for thread in threads:
            thread.join()


def holds(now, then):
    """An answer may have gained fields."""
    if isinstance(then, dict):
        return all(name in now and holds(now[name], value) for name, value in then.items())
    return len(now) == len(then) and all(map(holds, now, then)) if isinstance(then, list) else now == then


def sets(*settings):
    return [word for setting in settings for word in ("--set", setting)]


def own_commit(label):
    """A label with content of its own, so that it shares no other's verdicts."""
    return ["--commit", label, *sets(f"pipeline.environment.COMMIT={label}")]


def path(text):
    return pathlib.Path(text).resolve()


SMALL = sets("workload.events=20000", "workload.keys=500")
