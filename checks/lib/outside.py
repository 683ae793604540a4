"""A lab seen from outside: only its commands, its API, its probes and lab.json, and none of Perch's code."""
import contextlib, hashlib, hmac, ipaddress, itertools, json, os, pathlib, select, shutil, signal, socket, ssl
import struct, subprocess, sys, tempfile, time, urllib.error, urllib.request
from collections import namedtuple

FORWARDED, DELIVERED, NO_ROUTE, NO_VM, NOT_READY = range(1, 6)
Report = namedtuple("Report", "hop action host next tenant seq")


def need(holds, otherwise):
    if not holds:
        print(otherwise)
        sys.exit(1)


def build():
    need(os.path.exists("Makefile"), "nothing to build: no Makefile")
    done = subprocess.run(["make", "build"], capture_output=True, text=True)
    need(done.returncode == 0, f"make build failed: {done.stderr[-150:]}")


def perch_json(*args):
    done = subprocess.run(["bin/perch", *map(str, args), "--json"], capture_output=True, text=True)
    need(done.stdout.strip(), f"perch {args[0]} printed no JSON: {done.stderr[-150:]}")
    return json.loads(done.stdout)


def within(seconds, holds, what, since=None):
    """Polls until holds() and returns how long that took; the try that succeeds must begin in time."""
    since = since or time.monotonic()
    while (began := time.monotonic() - since) <= seconds:
        if holds():
            return began
        time.sleep(0.02)
    need(False, f"not within {seconds} s: {what}")


class Lab:
    def __init__(self, hosts, *flags, bin="bin"):
        self.bin = bin
        self.flags, self.restarted, self.ids = ["--hosts", str(hosts), *flags], [], itertools.count(1)

    def __enter__(self):
        build()
        self.dir = tempfile.mkdtemp()
        up = subprocess.run([f"{self.bin}/perch", "lab", "up", "--dir", self.dir, "--detach", *self.flags], capture_output=True, text=True)
        need(up.returncode == 0, f"lab up failed: {up.stderr[-150:]}")
        self.spec = json.loads(pathlib.Path(self.dir, "lab.json").read_text())
        self.nodes = {n["name"]: n for n in self.spec["nodes"]}
        self.hosts = [name for name, n in self.nodes.items() if n["role"] == "host"]
        self.tls = ssl.create_default_context(cafile=self.spec["ca"])
        return self

    def __exit__(self, *_):
        for process in self.restarted:
            process.kill()
        subprocess.run([f"{self.bin}/perch", "lab", "down", "--dir", self.dir], capture_output=True)
        shutil.rmtree(self.dir, ignore_errors=True)

    def call(self, method, path, body=None, via="control-1", token=None):
        """Returns the status and the body; status 0 is no answer."""
        url = self.spec["api"][int(via.split("-")[1]) - 1] + path
        headers = {"Authorization": f"Bearer {self.spec['token'] if token is None else token}", "Content-Type": "application/json"}
        request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), headers, method=method)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls))
        try:
            with opener.open(request, timeout=6) as answer:
                return answer.status, answer.read()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read()
        except OSError:
            return 0, b""

    def ok(self, method, path, body=None, **how):
        status, answer = self.call(method, path, body, **how)
        need(status // 100 == 2, f"{method} {path}: {status} {answer[:100]}")
        return json.loads(answer)

    def tenant(self, name, cidr="10.0.0.0/16"):
        return self.ok("PUT", f"/v1/tenants/{name}", {"cidr": cidr})

    def start(self, tenant, name, host, via="control-1", **more):
        return self.ok("POST", f"/v1/tenants/{tenant['name']}/vms", {"name": name, "host": host, **more}, via=via)

    def move(self, vm, host, **how):
        return self.ok("POST", f"/v1/tenants/{vm['tenant']}/vms/{vm['name']}/move", {"host": host}, **how)

    def probe(self, tenant, address, sources):
        """Returns each source host's reports, in hop order."""
        asked = {next(self.ids): source for source in sources}
        reports = {source: [] for source in sources}
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as s:
            s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            s.settimeout(0.1)
            for probe_id, source in asked.items():
                request = b"PRQ1" + struct.pack(">QI", probe_id, tenant["id"]) + ipaddress.ip_address(f"::ffff:{address}").packed
                ip, port = self.nodes[source]["probe"].rsplit(":", 1)
                s.sendto(request + hmac.digest(bytes.fromhex(self.spec["probe_key"]), request, hashlib.sha256)[:16], (ip, int(port)))
            with contextlib.suppress(TimeoutError):
                while True:
                    _, probe_id, *fields = struct.unpack(">4sQBB2xIIIQ", s.recv(64)[:36])
                    if probe_id in asked:
                        reports[asked[probe_id]].append(Report(*fields))
        for path in reports.values():
            path.sort()
            need(len({r.host for r in path}) == len(path), f"a probe looped: {path}")
            need(all(r.tenant == tenant["id"] for r in path), f"a probe crossed tenants: {path}")
        return reports

    def all_deliver(self, tenant, vm, sources=None):
        """Every source goes straight to the VM's host, with no relay."""
        host = self.nodes[vm["host"]]["id"]
        paths = self.probe(tenant, vm["address"], sources or self.hosts).values()
        return all(p and len(p) <= 2 and (p[-1].action, p[-1].host) == (DELIVERED, host) for p in paths)

    def none_route(self, tenant, vm, sources=None):
        paths = self.probe(tenant, vm["address"], sources or self.hosts).values()
        return all(len(p) == 1 and p[0].action in (NO_ROUTE, NO_VM) for p in paths)

    def send(self, name, number=signal.SIGKILL):
        os.kill(self.nodes[name]["pid"], number)

    def kill(self, name, number=signal.SIGKILL):
        """Returns once the process has gone, and so has let go of its ports and files."""
        with contextlib.closing(open(os.pidfd_open(self.nodes[name]["pid"]))) as gone:
            self.send(name, number)
            need(select.select([gone], [], [], 10)[0], f"{name} did not stop")

    def perch(self, *args):
        return subprocess.run([f"{self.bin}/perch", *args, "--lab", self.dir], capture_output=True, text=True)

    def inside(self, vm, *command):
        return subprocess.run([f"{self.bin}/perch", "lab", "exec", "--dir", self.dir, vm, "--", *command], capture_output=True, text=True)

    def restart(self, name):
        node = self.nodes[name]
        process = subprocess.Popen(node["argv"], env={**os.environ, **node.get("env", {})}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        node["pid"] = process.pid
        self.restarted.append(process)

    def cut(self, these, those):
        """Drops all packets between two groups of nodes. Call own_network() first."""
        a, b = ("{" + ", ".join(self.nodes[n]["ip"] for n in group) + "}" for group in (these, those))
        rules = f"ip saddr {a} ip daddr {b} drop; ip saddr {b} ip daddr {a} drop;"
        subprocess.run(["nft", f"table ip bar {{ chain in {{ type filter hook input priority 0; {rules} }}; }}"], check=True)

    def named(self, *roles):
        return [name for name, node in self.nodes.items() if node["role"] in roles]


def own_network():
    """Builds, and then runs this check again in a network namespace of its own."""
    if not os.environ.get("BAR_HAS_NETWORK"):
        build()
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "BAR_HAS_NETWORK": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def experiments(*args):
    return {e["name"]: e for e in perch_json("bench", *args)["experiments"]}
