"""Real packets in a lab with the Linux data plane: programs inside its VMs and hosts, and numbered streams between them."""
from outside import *

SENDER = """
import select, socket, sys
s, n = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), 0
print(flush=True)
while not select.select([sys.stdin], [], [], 0.002)[0]:
    try: s.sendto(b"%s %d" % (sys.argv[3].encode(), n), (sys.argv[1], int(sys.argv[2])))
    except OSError: pass
    n += 1
print(n)
"""
RECEIVER = """
import json, select, socket, sys
s, got = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), []
s.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)  # SO_RCVBUFFORCE
s.bind(("", int(sys.argv[1])))
print(flush=True)
while s in select.select([s, sys.stdin], [], [])[0]:
    got.append(s.recv(200).decode())
print(json.dumps(got))
"""
SNIFFER = """
import select, socket, sys
s, n = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)), 0
s.bind(("eth0", 0))
print(flush=True)
while s in select.select([s, sys.stdin], [], [])[0]:
    n += sys.argv[1].encode() in s.recv(2000)
print(n)
"""


def sh(lab, where, command):
    done = lab.inside(where, "sh", "-ec", command)
    need(done.returncode == 0, f"could not run: {command}: {done.stderr[-150:]}")
    return done.stdout


class Program:
    """A Python program in a VM or a node. It prints a line once it is at work, and its result in JSON once its input is closed."""

    def __init__(self, lab, where, text="import sys; print(flush=True); sys.stdin.read(); print(0)", *args):
        enter = ["unshare", "-n"] if where is None else ["bin/perch", "lab", "exec", "--dir", lab.dir, where, "--"]
        self.process = subprocess.Popen([*enter, sys.executable, "-c", text, *map(str, args)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        lab.restarted.append(self.process)
        need(self.process.stdout.readline(), f"could not run a program in {where}")

    def sh(self, command):
        """Runs a command in the program's network."""
        return subprocess.run(["nsenter", "-n", "-t", str(self.process.pid), "sh", "-ec", command], capture_output=True, text=True)

    def end(self):
        return json.loads(self.process.communicate()[0])


class Flow:
    """Up to 500 numbered packets a second from one VM to another."""
    ports = itertools.count(9000)

    def __init__(self, lab, source, to, word="packet"):
        port, name = next(self.ports), lambda vm: f"{vm['tenant']}/{vm['name']}"
        self.receiver = Program(lab, name(to), RECEIVER, port)
        self.sender = Program(lab, name(source), SENDER, to["address"], port, word)

    def end(self):
        """Returns how many were sent, and the numbers of those that did not arrive."""
        sent = self.sender.end()
        time.sleep(0.3)
        return sent, sorted(set(range(sent)) - {int(text.split()[1]) for text in self.receiver.end()})


def tunnelled(tenant, source, to, port, payload):
    """What a host puts in a datagram to another's tunnel."""
    ip = struct.pack(">BBHIBBH4s4s", 0x45, 0, 28 + len(payload), 0, 64, 17, 0, socket.inet_aton(source), socket.inet_aton(to))
    checksum = 0xffff - sum(struct.unpack(">10H", ip)) % 0xffff
    return (struct.pack(">II", 0x0c000001, tenant["id"] << 8) + ip[:10] + struct.pack(">H", checksum) + ip[12:]
            + struct.pack(">4H", 1, port, 8 + len(payload), 0) + payload)
