"""A program that has a host's key, and speaks as docs/internals/protocol.md says."""
import threading
from outside import *

OPEN, UPDATE, NOTIFICATION, PROGRESS, ASSIGN, ANNOUNCE, SUBSCRIBE, REFRESH = 1, 2, 3, 5, 6, 7, 8, 9
PORTS = {"control": 7401, "reflector": 7410}


def frame(kind, *numbers):
    body = bytearray()
    for n in numbers:
        while n > 127:
            body.append(n & 127 | 128)
            n >>= 7
        body.append(n)
    return struct.pack(">BI", kind, len(body)) + body


def numbers(body):
    found, n, shift = [], 0, 0
    for byte in body:
        n, shift = n | (byte & 127) << shift, shift + 7
        if byte < 128:
            found.append(n)
            n, shift = 0, 0
    return found


def protocol(family):
    """The version that this build speaks."""
    import re
    return re.search(rf"`(perch-{family}/\d+)`", "".join(p.read_text() for p in pathlib.Path("docs").rglob("*.md")))[1]


class Thief:
    def __init__(self, lab, host):
        self.lab, self.ip, self.keys = lab, lab.nodes[host]["ip"], os.path.join(lab.dir, "nodes", host)
        self.speaks, self.heard = protocol("host"), bytearray()
        lab.kill(host)
        failures = set()
        for self.fields in range(6, 16):  # of the checkpoint in an Open, which the thief leaves at zero
            try:
                return Session(self, "reflector-1").socket.close()
            except OSError as error:
                failures.add(str(error))
        need(False, f"could not run: no reflector greets the thief: {failures}")

    def tls(self, side, *protocols):
        tls = ssl.SSLContext(side)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        tls.load_cert_chain(f"{self.keys}/cert.pem", f"{self.keys}/key.pem")
        tls.set_alpn_protocols(protocols)
        tls.set_ecdh_curve("X25519")  # as nodes do: they refuse a hello with another key
        return tls

    def dial(self, name, speaks, port=None):
        node = self.lab.nodes[name]
        tcp = socket.create_connection((node["ip"], port or PORTS[node["role"]]), 3, (self.ip, 0))
        return self.tls(ssl.PROTOCOL_TLS_CLIENT, speaks).wrap_socket(tcp)


class Session:
    """A host's session with a reflector, up to its greeting."""

    def __init__(self, thief, reflector):
        self.thief, self.socket, self.unread, self.frames = thief, thief.dial(reflector, thief.speaks), b"", []
        self.send(frame(OPEN, 0, len(thief.lab.hosts), 0, *[0] * thief.fields))
        end = time.monotonic() + 3
        while not self.got(ASSIGN):
            if not self.read() or time.monotonic() > end:
                raise ConnectionError(f"{reflector} sent no greeting: {self.got(NOTIFICATION)}")
        self.through, _, _, self.block, count, *vms = numbers(self.got(ASSIGN)[0])
        self.own = [(vms[4 * i], vms[4 * i + 1]) for i in range(count)]  # each VM's key and seq

    def send(self, data):
        self.socket.settimeout(3)
        self.socket.sendall(data)

    def read(self, seconds=0.05):
        """Returns whether the session still stands."""
        self.socket.settimeout(seconds)
        try:
            data = self.socket.recv(1 << 20)
        except TimeoutError:
            return True
        except OSError:
            return False
        self.thief.heard += data
        self.unread += data
        while len(self.unread) >= 5 and len(self.unread) >= (size := 5 + int.from_bytes(self.unread[1:5], "big")):
            self.frames.append((self.unread[0], self.unread[5:size]))
            self.unread = self.unread[size:]
        return bool(data)

    def got(self, kind):
        return [body for k, body in self.frames if k == kind]

    def announce(self, block, routes, withdrawn=(), greeting=1):
        """Each route is a key, a seq and a host."""
        self.send(frame(ANNOUNCE, 0, self.through, greeting, block, len(routes), *sum(routes, ()), len(withdrawn), *sum(withdrawn, ())))

    def stay(self, seconds, cursor=0):
        """Says that it is ready at a cursor, and reads. Returns whether the session still stands."""
        end, due = time.monotonic() + seconds, 0
        with contextlib.suppress(OSError):
            while self.read():
                if time.monotonic() > end:
                    return True
                if time.monotonic() > due:
                    self.send(frame(PROGRESS, cursor, cursor, 0, 0, 1, 0, 0))
                    due = time.monotonic() + 0.3
        return False
