"""A lab with faults of every kind, and a client that keeps its connections. Only commands, signals, nft, the API and probes are used."""
import contextlib, hashlib, hmac, http.client, ipaddress, json, os, select, shutil, signal, socket, ssl, struct, subprocess, tempfile, threading, time

now = time.monotonic


class Client:
    def __init__(self, spec):
        self.spec, self.tls, self.idle = spec, ssl.create_default_context(cafile=spec["ca"]), {}
        self.ips = {n["name"]: n["ip"] for n in spec["nodes"] if n["role"] == "control"}
        self.servers = sorted(self.ips)

    def connect(self, via, timeout):
        return http.client.HTTPSConnection(self.ips[via], 7400, context=self.tls, timeout=timeout)

    def ask(self, via, method, path, body=None, token=None, headers={}, timeout=7):
        """Returns the status and the body. Status 0 is no answer, and -1 says that nothing was sent."""
        idle, connection = self.idle.setdefault(via, []), None
        with contextlib.suppress(IndexError):
            while not connection:
                connection = idle.pop()
                poll = select.poll()
                if not connection.sock or poll.register(connection.sock, select.POLLIN) or poll.poll(0):
                    connection = connection.close()
        if not connection:
            connection = self.connect(via, timeout)
            try:
                connection.connect()
            except OSError:
                return -1, None
        try:
            connection.sock.settimeout(timeout)
            connection.request(method, path, None if body is None else json.dumps(body).encode(), {"Authorization": "Bearer " + (token or self.spec["token"]), **headers})
            answer = connection.getresponse()
            raw = answer.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            return 0, None
        idle.append(connection)
        try:
            return answer.status, json.loads(raw)
        except ValueError:
            return answer.status, {"text": raw.decode(errors="replace")[:200]}

    def sure(self, method, path, body=None, patience=40, **how):
        how["headers"] = {"Idempotency-Key": os.urandom(8).hex()} if method != "GET" else {}
        end, i = now() + patience, os.urandom(1)[0]
        while True:
            i += 1
            status, answer = self.ask(self.servers[i % len(self.servers)], method, path, body, **how)
            if status not in (-1, 0, 408, 429, 503, 504) or now() > end:
                return status, answer
            time.sleep(0.05)

    def ok(self, *request, **how):
        status, answer = self.sure(*request, **how)
        assert status // 100 == 2, (request, status, answer)
        return answer

    def events(self, via, query, token=None, timeout=3):
        """Yields the status, and then each event of the stream of changes."""
        connection = self.connect(via, timeout)
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
            connection.request("GET", "/v1/changes" + query, headers={"Authorization": "Bearer " + (token or self.spec["token"])})
            answer, event = connection.getresponse(), {}
            yield {"status": answer.status}
            for line in answer if answer.status == 200 else ():
                if line != b"\n":
                    field, _, value = line.decode().partition(":")
                    event[field] = value.strip()
                else:
                    yield event
                    event = {}


def probe_request(key, number, tenant, address):
    ip = ipaddress.ip_address(address if ":" in address else "::ffff:" + address)
    request = b"PRQ1" + struct.pack(">QI", number, tenant) + ip.packed
    return request + hmac.digest(key, request, hashlib.sha256)[:16]


class Rig:
    def __init__(self, *flags, note=lambda **_: None, keep_logs=None):
        self.flags, self.note, self.keep_logs = list(map(str, flags)), note, keep_logs
        self.mine, self.cuts, self.lock, self.dead, self.probes = [], {}, threading.Lock(), set(), 0

    def __enter__(self):
        self.dir = tempfile.mkdtemp(prefix="record-")
        self.lab("up", "--detach", *self.flags)
        self.spec = json.load(open(self.dir + "/lab.json"))
        self.nodes = {n["name"]: n for n in self.spec["nodes"]}
        self.controls, self.reflectors, self.edges, self.hosts = ([name for name, n in self.nodes.items() if n["role"] == role] for role in ("control", "reflector", "edge", "host"))
        self.api = Client(self.spec)
        self.nft("table ip rig { set cut { type ipv4_addr . ipv4_addr; }; chain in { type filter hook input priority -1; ip saddr . ip daddr @cut drop; }; }")
        return self

    def __exit__(self, *_):
        for process in self.mine:
            process.kill(), process.wait()
        subprocess.run(["bin/perch", "lab", "down", "--dir", self.dir], capture_output=True)
        self.nft("delete table ip rig")
        if self.keep_logs:
            shutil.copytree(self.dir + "/logs", self.keep_logs, dirs_exist_ok=True)
        shutil.rmtree(self.dir, ignore_errors=True)

    def lab(self, *args):
        done = subprocess.run(["bin/perch", "lab", *map(str, args), "--dir", self.dir], capture_output=True, text=True)
        assert done.returncode == 0, done.stderr[-400:]

    def nft(self, text):
        subprocess.run(["nft", "-f", "-"], input=text + "\n", text=True, check=True)

    def cut(self, label, these=(), those=(), one_way=False):
        """Replaces the cut that has this label. With no nodes, it heals it."""
        with self.lock:
            began = now()
            self.cuts[label] = {(a, b) for a in these for b in those if a != b} | {(b, a) for a in these for b in those if a != b and not one_way}
            pairs = sorted(set().union(*self.cuts.values()))
            elements = ", ".join(f"{self.nodes[a]['ip']} . {self.nodes[b]['ip']}" for a, b in pairs)
            self.nft("flush set ip rig cut\n" + (f"add element ip rig cut {{ {elements} }}" if pairs else ""))
            self.note(t=began if these else now(), fault="cuts", pairs=pairs, what=f"{label}: {list(these)} {'->' if one_way else '<->'} {list(those)}")

    def kill(self, name, number=signal.SIGKILL):
        self.note(t=now(), fault="kill", node=name, signal=int(number))
        self.dead.add(name)
        try:
            gone = os.pidfd_open(self.nodes[name]["pid"])
        except ProcessLookupError:
            return self.note(t=now(), fault="died", node=name)
        if select.select([gone], [], [], 0)[0]:
            self.note(t=now(), fault="died", node=name)
        else:
            signal.pidfd_send_signal(gone, number)
            if not select.select([gone], [], [], 10)[0]:
                self.note(t=now(), fault="hung", node=name)
                signal.pidfd_send_signal(gone, signal.SIGKILL), select.select([gone], [], [], 10)
        os.close(gone)
        self.note(t=now(), fault="gone", node=name)

    def runs(self, name):
        try:
            return open(f"/proc/{self.nodes[name]['pid']}/cmdline").read().split("\0")[:-1] == self.nodes[name]["argv"]
        except OSError:
            return False

    def start(self, name, disk="same"):
        node = self.nodes[name]
        with open(f"{self.dir}/logs/{name}.log", "a") as log:
            process = subprocess.Popen([os.path.abspath("bin/slowsync"), f"{self.dir}/{name}.ms"] + node["argv"], env={**os.environ, **node.get("env", {})}, stdout=log, stderr=log)
        node["pid"] = process.pid
        self.mine.append(process), self.dead.discard(name)
        self.note(t=now(), fault="start", node=name, disk=disk)

    def disk(self, name, how):
        import resource
        if how != 0: self.note(t=now(), fault="disk", node=name, how=how)
        with contextlib.suppress(OSError):
            self.runs(name) and resource.prlimit(self.nodes[name]["pid"], resource.RLIMIT_FSIZE, (0 if how == "full" else resource.RLIM_INFINITY, resource.RLIM_INFINITY))
        open(f"{self.dir}/{name}.ms", "w").write(str(0 if how == "full" else how))
        if how == 0: self.note(t=now(), fault="disk", node=name, how=how)

    def perch(self, *args, lab=True, patience=40):
        end = now() + patience
        while True:
            done = subprocess.run(["bin/perch", *map(str, args), *["--lab", self.dir] * lab], capture_output=True, text=True, env={**os.environ, "PERCH_CONFIG": self.dir + "/client.json", "XDG_CACHE_HOME": self.dir} if not lab else None)
            if done.returncode == 0 or now() > end:
                done.returncode and self.note(t=now(), fault="refused", what=f"{args[:3]} {done.stderr[-400:]}")
                return done.returncode == 0 and (done.stdout.strip() or "ok")
            time.sleep(0.3)

    def rejoin(self, name, label, *invite):
        """A new member, with a new name, takes the address of a removed one. The record goes on calling it by the old name."""
        node = self.nodes[name]
        node["real"], argv = f"{name}x{label}", node["argv"]
        home = f"{self.dir}/new/{node['real']}"
        os.makedirs(home)
        assert self.perch("join", self.perch("invite", node["role"], *invite), "--name", node["real"], "--address", node["ip"], "--node-dir", home + "/node", lab=False)
        argv[argv.index("--node-dir") + 1] = home + "/node"
        if "--data-dir" in argv:
            node["data_dir"] = argv[argv.index("--data-dir") + 1] = home + "/data"
        self.start(name, "new")

    def pause(self, name):
        self.note(t=now(), fault="pause", node=name)
        self.runs(name) and os.kill(self.nodes[name]["pid"], signal.SIGSTOP)

    def resume(self, name):
        self.runs(name) and os.kill(self.nodes[name]["pid"], signal.SIGCONT)
        self.note(t=now(), fault="resume", node=name)

    def leader(self):
        for name in self.controls:
            status, body = self.api.ask(name, "GET", "/v1/status", timeout=0.15)
            if status == 200 and body.get("leader"):
                return body["leader"].split("x")[0]

    def probe(self, tenant, address, sources, flow=0, wait=0.1):
        """Returns each source's reports: (hop, result, host, next, tenant, seq)."""
        asked, reports = {}, {source: [] for source in sources}
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as s:
            s.bind(("127.0.0.1", 0)), s.settimeout(wait)
            for source in sources:
                self.probes += 1
                asked[self.probes << 16 | flow] = source
                s.sendto(probe_request(bytes.fromhex(self.spec["probe_key"]), self.probes << 16 | flow, tenant, address), (self.nodes[source]["ip"], 4791))
            with contextlib.suppress(TimeoutError):
                while True:
                    number, *fields = struct.unpack(">4xQBB2xIIIQ", s.recv(64)[:36])
                    number in asked and reports[asked[number]].append(tuple(fields))
        return {source: sorted(path) for source, path in reports.items()}
