"""Sends hand-made packets of both families between taps."""
from guests import *
from taps import TapLab, GATEWAY_MAC
import re
def csum(b):
    b += b"\0" * (len(b) % 2)
    return struct.pack(">H", 0xffff - sum(struct.unpack(f">{len(b)//2}H", b)) % 0xffff)
def addr(t, v): return socket.inet_aton(t.vm["address"]) if v == 4 else socket.inet_pton(socket.AF_INET6, t.vm["address6"])
def ip(a, b, v, proto, body, frag=None):
    if v == 6:
        if frag: body, proto = struct.pack(">BBHI", proto, 0, frag[1] | frag[2], frag[0]) + body, 44
        return struct.pack(">IHBB", 6 << 28, len(body), proto, 64) + addr(a, v) + addr(b, v) + body
    i, o, m = frag or (0, 0, 0)
    h = struct.pack(">BBHHHBBH", 0x45, 0, 20 + len(body), i & 0xffff, o // 8 | m << 13, 64, proto, 0) + addr(a, v) + addr(b, v)
    return h[:10] + csum(h) + h[12:] + body
N = itertools.count(1)
def send(a, b, kind, v, sp, dp, first):
    n = next(N); tag = b"<%06d>" % n
    udp = lambda s, d, p: struct.pack(">4H", s, d, 8 + len(p), 1) + p
    if kind == "udp" or kind == "err" and first: ps = [ip(a, b, v, 17, udp(sp, dp, tag))]
    elif kind == "frag":
        u = udp(sp, dp, bytes(56) + tag); ps = [ip(a, b, v, 17, u[:64], (n, 0, 1)), ip(a, b, v, 17, u[64:], (n, 64, 0))]
    elif kind == "tcp": ps = [ip(a, b, v, 6, struct.pack(">HHIIBBHHH", sp, dp, 1, 0 if first else 2, 0x50, 2 if first else 0x12, 999, 0, 0) + tag)]
    elif kind == "sctp": ps = [ip(a, b, v, 132, struct.pack(">HHIIBBH", sp, dp, 0 if first else 7, 0, 1 if first else 2, 0, 28) + bytes(16) + tag)]
    else: ps = [ip(a, b, v, 1 if v == 4 else 58, (b"\3\3" if v == 4 else b"\1\4") + bytes(6) + ip(b, a, v, 17, udp(dp, sp, tag)))]
    for p in ps: os.write(a.fd, GATEWAY_MAC + bytes.fromhex(a.vm["mac"].replace(":", "")) + (b"\x08\0" if v == 4 else b"\x86\xdd") + p)
    return tag
def got(t): return {m for f in t.frames() for m in re.findall(rb"<\d{6}>", f)}
