"""A lab with the Linux data plane whose VMs are taps that the script holds, as QEMU would. The lab's own hypervisor stands still."""
import ctypes, fcntl, threading
from outside import *
from packets import Program

GATEWAY_MAC, libc = b"\x06perch", ctypes.CDLL(None, use_errno=True)


class TapLab(Lab):
    def __init__(self, hosts, *flags):
        super().__init__(hosts, "--dataplane", "linux", *flags)

    def __enter__(self):
        super().__enter__()
        self.holders = {name: Program(self, name).process.pid for name in [*self.hosts, "router", "control-1"]}
        self.networks = {name: os.open(f"/proc/{pid}/ns/net", os.O_RDONLY) for name, pid in self.holders.items()}
        self.home = os.open("/proc/self/ns/net", os.O_RDONLY)
        os.kill(self.spec["hypervisor"]["pid"], signal.SIGSTOP)
        return self

    def __exit__(self, *how):
        if os.environ.get("KEEP_LOGS"):
            subprocess.run(f"mkdir -p $KEEP_LOGS && cp {self.dir}/logs/*.log $KEEP_LOGS", shell=True)
        os.kill(self.spec["hypervisor"]["pid"], signal.SIGKILL)
        super().__exit__(*how)

    def enter(self, name):
        return ["nsenter", "-n", "-t", str(self.holders.get(name, self.holders["control-1"]))]

    def sh(self, name, command):
        done = subprocess.run([*self.enter(name), "sh", "-ec", command], capture_output=True, text=True)
        need(done.returncode == 0, f"could not run: {command}: {done.stderr[-150:]}")
        return done.stdout

    def restart(self, name):
        node = self.nodes[name]
        argv = node["argv"][node["argv"].index("--") + 1:] if "--" in node["argv"] else node["argv"]
        with open(f"{self.dir}/logs/{name}.log", "a") as log:
            process = subprocess.Popen([*self.enter(name), *argv], env={**os.environ, **node.get("env", {})}, stdout=log, stderr=log)
        node["pid"] = process.pid
        self.restarted.append(process)

    def cut(self, host, those):
        """Drops all packets between a host and other nodes, in the router."""
        a, b = self.nodes[host]["ip"], "{" + ", ".join(self.nodes[n]["ip"] for n in those) + "}"
        self.sh("router", f"nft 'table ip {host} {{ chain f {{ type filter hook forward priority 0; ip saddr {a} ip daddr {b} drop; ip saddr {b} ip daddr {a} drop; }}; }}'")

    def heal(self, host):
        self.sh("router", f"nft delete table ip {host}")

    def rejoin(self, old, new):
        """Joins the machine of a removed host afresh, at the address that it had."""
        home, ip = tempfile.mkdtemp(dir=self.dir), self.nodes[old]["ip"]
        invitation = self.perch("invite", "host")
        need(invitation.returncode == 0, f"could not invite: {invitation.stderr[-150:]}")
        self.holders[new], self.networks[new] = self.holders[old], self.networks[old]
        self.sh(new, f"bin/perch join {invitation.stdout.strip()} --name {new} --address {ip} --node-dir {home}/node")
        self.nodes[new] = {"name": new, "role": "host", "ip": ip, "argv": ["bin/perch-host", "--node-dir", f"{home}/node", "--run-dir", f"{home}/run"]}
        self.restart(new)

    def state(self, host):
        return self.ok("GET", f"/v1/hosts/{host}")["state"]

    def run(self, tenant, name, host, **more):
        """Starts a VM, and gives it a port."""
        return Tap(self, self.start(tenant, name, host, **more))


class Tap:
    numbers = itertools.count(1)

    def __init__(self, lab, vm, host=None, up=True):
        self.vm, self.host = vm, host or vm["host"]
        need(libc.setns(lab.networks[self.host], 0) == 0, "could not enter a host's network")
        try:
            self.fd, self.control = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK), socket.socket(type=socket.SOCK_DGRAM)
        finally:
            libc.setns(lab.home, 0)
        fcntl.ioctl(self.fd, 0x400454ca, struct.pack("16sH22x", vm["port"].encode(), 0x1002))  # TUNSETIFF: a tap, with bare frames
        self.set(up)

    def set(self, up):
        fcntl.ioctl(self.control, 0x8914, struct.pack("16sH22x", self.vm["port"].encode(), 0x1002 | up))  # SIOCSIFFLAGS

    def close(self):
        self.control.close(), os.close(self.fd)

    def send(self, to, number):
        ip = struct.pack(">BBHIBBH4s4s", 0x45, 0, 36, 0, 64, 17, 0, socket.inet_aton(self.vm["address"]), socket.inet_aton(to))
        ip = ip[:10] + struct.pack(">H", 0xffff - sum(struct.unpack(">10H", ip)) % 0xffff) + ip[12:]
        with contextlib.suppress(OSError):
            os.write(self.fd, GATEWAY_MAC + bytes.fromhex(self.vm["mac"].replace(":", "")) + b"\x08\x00" + ip + struct.pack(">4HQ", 9, 9, 16, 0, number))

    def received(self):
        numbers, self.relays = [], set()
        for frame in self.frames():
            if frame[12:14] == b"\x08\x00" and len(frame) == 50:
                numbers.append(struct.unpack(">Q", frame[42:])[0])
                self.relayed = frame[22] < 62  # by its TTL
                self.relays |= {numbers[-1]} if self.relayed else set()
        return numbers

    def frames(self):
        with contextlib.suppress(OSError):
            while frame := os.read(self.fd, 2000):
                yield frame

    def finds_gateway(self):
        mac, gateway = bytes.fromhex(self.vm["mac"].replace(":", "")), socket.inet_aton("169.254.0.1")
        arp = bytes.fromhex("0806 0001 0800 0604 00")  # up to the operation's last byte
        list(self.frames())
        os.write(self.fd, b"\xff" * 6 + mac + arp + b"\1" + mac + socket.inet_aton(self.vm["address"]) + bytes(6) + gateway)
        time.sleep(0.1)
        return any(frame.startswith(mac + GATEWAY_MAC + arp + b"\2" + GATEWAY_MAC + gateway) for frame in self.frames())

    def reaches(self, other):
        self.send(other.vm["address"], number := next(self.numbers))
        end = time.monotonic() + 0.1
        while number not in other.received():
            if time.monotonic() > end:
                return False
            time.sleep(0.002)
        return True
