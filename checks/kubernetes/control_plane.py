"""A real Kubernetes control plane on loopback, with made-up nodes. It has no kubelet, so no pod ever starts."""
import contextlib, json, os, secrets, socket, subprocess, time


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def eventually(what, look, seconds=180):
    """Returns the first true value of `look`."""
    deadline = time.monotonic() + seconds
    while not (seen := look()):
        if time.monotonic() > deadline:
            raise SystemExit(f"FAILED: {what}")
        time.sleep(0.5)
    return seen


class ControlPlane(contextlib.ExitStack):
    def __init__(self, folder):
        super().__init__()
        self.folder, self.config = folder, folder / "kubeconfig"
        homes = {f"HELM_{kind}_HOME": str(folder / "helm") for kind in ("CACHE", "CONFIG", "DATA")}
        self.environment = dict(os.environ, KUBECONFIG=str(self.config), KUBECACHEDIR=str(folder / "cache"), **homes)

    def boot(self):
        store, peers = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
        port, token, key = free_port(), secrets.token_hex(16), self.folder / "accounts.key"
        self.run("openssl", "genrsa", "-out", key, "2048")
        (self.folder / "tokens").write_text(f"{token},admin,admin,system:masters\n")
        self.config.write_text(json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "it",
            "clusters": [{"name": "it", "cluster": {
                "server": f"https://127.0.0.1:{port}", "certificate-authority": str(self.folder / "apiserver.crt")}}],
            "users": [{"name": "it", "user": {"token": token}}],
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}]}))
        self.start("etcd", f"--data-dir={self.folder}/etcd-data", f"--listen-client-urls={store}",
                   f"--advertise-client-urls={store}", f"--listen-peer-urls={peers}")
        self.start("kube-apiserver", f"--etcd-servers={store}", f"--cert-dir={self.folder}", f"--secure-port={port}",
                   "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none",
                   f"--token-auth-file={self.folder}/tokens", "--authorization-mode=RBAC",
                   "--service-cluster-ip-range=10.0.0.0/24", "--service-account-issuer=https://127.0.0.1",
                   f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}",
                   "--disable-admission-plugins=TaintNodesByCondition")
        eventually("the API server starts", lambda: self.tries("kubectl", "get", "--raw=/readyz").returncode == 0)
        common = (f"--kubeconfig={self.config}", "--leader-elect=false", "--secure-port=0")
        # The made-up nodes send no heartbeats, so the controller that would evict their pods is off.
        self.start("kube-controller-manager", *common, "--controllers=*,-nodelifecycle")
        self.start("kube-scheduler", *common)

    def start(self, *words):
        log = self.enter_context((self.folder / f"{words[0]}.log").open("w"))
        process = subprocess.Popen(words, stdout=log, stderr=log)
        self.callback(process.wait)
        self.callback(process.kill)

    def tries(self, *words, text=None):
        return subprocess.run([str(word) for word in words], input=text, env=self.environment, capture_output=True, text=True)

    def run(self, *words, text=None):
        done = self.tries(*words, text=text)
        if done.returncode != 0:
            raise SystemExit(f"FAILED: {' '.join(map(str, words))}\n{done.stderr}")
        return done

    def create(self, kind, name, labels=None, **fields):
        self.run("kubectl", "create", "-f", "-", text=json.dumps(
            {"apiVersion": "v1", "kind": kind, "metadata": {"name": name, "labels": labels or {}}, **fields}))

    def get(self, kind, *options):
        return json.loads(self.run("kubectl", "get", kind, "--all-namespaces", "-o", "json", *options).stdout)["items"]

    def add_node(self, name, zone, pool, cores):
        """The node keeps a tenth of a core and 1 GiB for itself."""
        labels = {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": zone, "tidemark.dev/pool": pool}
        room = {"cpu": f"{cores * 1000 - 100}m", "memory": f"{cores * 4 - 1}Gi", "ephemeral-storage": "100Gi", "pods": "110"}
        self.create("Node", name, labels, status={"capacity": room, "allocatable": room})

    def set_ready(self, namespace, pod, ready):
        status = {"phase": "Running", "conditions": [{"type": "Ready", "status": str(ready)}]}
        self.run("kubectl", "-n", namespace, "patch", "pod", pod, "--subresource=status", "--type=merge",
                 "-p", json.dumps({"status": status}))

    def may_evict(self, namespace, pod):
        eviction = json.dumps({"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}})
        path = f"/api/v1/namespaces/{namespace}/pods/{pod}/eviction?dryRun=All"
        return self.tries("kubectl", "create", "--raw", path, "-f", "-", text=eviction).returncode == 0
