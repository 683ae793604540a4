"""Judges a record of recorder.py. It uses none of Perch's code.

The stream of changes gives one order of all writes. The judge replays that into a model, checks each change against the
documents' rules, and finds for every answer a place in that order which fits the times of its request.
"""
import bisect, collections, datetime, ipaddress, itertools, json, os, sys, urllib.parse
from collections import defaultdict

DIR, INF = sys.argv[1], float("inf")
checks, wrongs = collections.Counter(), defaultdict(list)
lab = json.load(open(DIR + "/lab.json"))
T0 = lab["began"]


def lines(name):
    return [json.loads(l) for l in open(f"{DIR}/{name}.jsonl") if l.endswith("\n")] if os.path.exists(f"{DIR}/{name}.jsonl") else []


def check(rule, holds, *what):
    checks[rule] += 1
    if not holds:
        wrongs[rule].append(what)
    return holds


def at(t):
    return f"@{t - T0:.3f}"


# ---- Streams

log, filtered = {}, defaultdict(list)
cursors, seen_at = defaultdict(int), []
for e in lines("streams"):
    name = e["stream"]
    if "status" in e:
        check("D31 a stream opens, or gets 503", e["status"] in (200, 503), at(e["t"]), e)
    if e.get("event") == "problem":
        check("D31 a stream ends only with 503", json.loads(e["data"])["status"] == 503, at(e["t"]), e)
    if e.get("event") == "change":
        c = json.loads(e["data"])
        if name.startswith("all"):
            check("D31 no gap or repeat", c["seq"] == cursors[name] + 1, at(e["t"]), e)
            check("D31 all servers stream the same", log.setdefault(c["seq"], c) == c, e["via"], c, log[c["seq"]])
        else:
            filtered[name].append(c)
    if "id" in e:
        check("D31 ids never fall", int(e["id"]) >= cursors[name], at(e["t"]), e)
        cursors[name] = int(e["id"])
        seen_at.append((e["t"], cursors[name]))
LAST = max(log)
watched = lines("watch")
for i, c in enumerate(watched[:LAST]):
    check("D31 perch watch has no gap or repeat", c["seq"] == i + 1 and c["op"] == log[i + 1]["op"], i, c)
check("D31 perch watch outlasts the faults", len(watched) >= LAST - 50, len(watched), LAST, open(DIR + "/watch.err").read()[-300:])
for name, got in filtered.items():
    plain = lambda c: {**c, "by": None}
    owed = [plain(log[s]) for s in range(1, min(cursors[name], LAST) + 1) if log[s].get("tenant") == name.split("@")[0]]
    check("D31 a tenant's stream has all its changes and no others", owed == [plain(c) for c in got if c["seq"] <= LAST], name, sorted({c["seq"] for c in owed} ^ {c["seq"] for c in got})[:9])
    if name == "twin":
        check("D37 a tenant sees no other's token", {c.get("by") for c in got} <= {None, "t0", "(admin)"})

# ---- The model: every value of everything, by seq

past, names = defaultdict(lambda: ([0], [None])), defaultdict(set)


def get(s, *key):
    seqs, values = past[key]
    return values[bisect.bisect_right(seqs, s) - 1]


def put(s, value, *key):
    past[key][0].append(s), past[key][1].append(value), names[key[:-1]].add(key[-1])


def every(s, *kind):
    return [v for v in (get(s, *kind, n) for n in sorted(names[kind])) if v]


def six(cidr6, address):
    return str(ipaddress.ip_network(cidr6)[int(ipaddress.ip_address(address))])


def vm_doc(s, v):
    cidr6 = get(s, "tenant", v["tenant"]).get("cidr6")
    return {**v, "address6": six(cidr6, v["address"])} if cidr6 else v


def prefix_doc(s, p):
    parked = sorted(v for v in p["via"] + p["standby"] if get(s, "vm", p["tenant"], v).get("parked"))
    return {**p, "parked": parked} if parked else p


places, ports = defaultdict(list), {}  # by a tenant's first seq and an address: (seq, host, op)
for s in range(1, LAST + 1):
    c = log[s]
    op, t, name = c["op"], c.get("tenant"), c.get("vm") or c.get("name")
    tenant, rule = get(s, "tenant", t), "D1 each change fits the state before it"
    count = lambda by, *key: put(s, (get(s, *key) or 0) + by, *key)
    if op == "put_tenant":
        check(rule, bool(tenant) == ("cidr6" in c) and not (tenant or {}).get("cidr6"), c)
        put(s, {**(tenant or {"name": t, "cidr": c["cidr"], "born": s}), **({"cidr6": c["cidr6"]} if tenant else {})}, "tenant", t)
    elif op == "delete_tenant":
        check("D25 only an empty tenant or host is deleted", tenant and not (get(s, "vms", t) or every(s, "prefix", t) or every(s, "group", t) or get(s, "dhcp", t)), c)
        put(s, None, "tenant", t)
    elif op in ("put_host", "delete_host"):
        check("D25 only an empty tenant or host is deleted", not get(s, "on", c["host"]) and bool(get(s, "host", c["host"])) == (op == "delete_host"), c)
        put(s, op == "put_host", "host", c["host"]), put(s, next((n["pod"] for n in lab["nodes"] if n["name"] == c["host"]), None), "pod", c["host"])
    elif op in ("drain", "undrain"):
        check("N53 a repeated drain changes nothing", bool(get(s, "drained", c["host"])) == (op == "undrain"), c)
        put(s, op == "drain", "drained", c["host"])
    elif op == "set_pod":
        put(s, c.get("pod"), "pod", c["host"])
    elif op in ("start", "move", "park", "stop", "set_groups"):
        old = get(s, "vm", t, name)
        new = {"tenant": t, "name": name, "host": c.get("host", ""), **{k: c[k] for k in ("address", "seq", "port", "mac", "groups", "untracked") if k in c}, **({} if "host" in c else {"parked": True})}
        if not check(rule, tenant and bool(old) == (op != "start") and c.get("from", "") == (old["host"] if old else ""), c, old):
            continue
        check("D118 N72 address6", c.get("address6") == (tenant.get("cidr6") and six(tenant["cidr6"], c["address"])), c)
        check("D126 a VM's groups exist", all(get(s, "group", t, g) for g in c.get("groups", [])), c)
        if op == "start":
            net, ip = ipaddress.ip_network(tenant["cidr"]), ipaddress.ip_address(c["address"])
            check("D1 D27 an address is usable, and one VM's", not get(s, "address", t, c["address"]) and net[0] < ip < net[-1], c)
            check("D28 N44 a port is one VM's, and stays in its tenant", not get(s, "port", c["port"]) and ports.setdefault(c["port"], tenant["born"]) == tenant["born"], c)
            put(s, name, "address", t, c["address"]), put(s, name, "port", c["port"]), count(1, "vms", t)
        else:
            check("D28 D110 a VM keeps its address, port, MAC and groups", all(old.get(k) == new.get(k) for k in ("address", "port", "mac") + ("groups", "untracked") * (op != "set_groups")), c, old)
            count(-1, "on", old["host"])
        if op in ("start", "move"):
            check("D93 a drained host gets no VM", get(s, "host", c["host"]) and not get(s, "drained", c["host"]), c)
        if op == "stop":
            check("D108 a stop leaves every prefix", not any(name in p["via"] + p["standby"] for p in every(s, "prefix", t)), c)
            put(s, None, "address", t, c["address"]), put(s, None, "port", c["port"]), count(-1, "vms", t)
        else:
            count(1, "on", new["host"])
        put(s, new if op != "stop" else None, "vm", t, name)
    elif op == "put_prefix":
        check("D108 a prefix's members exist", all(get(s, "vm", t, v) for v in c.get("via", []) + c.get("standby", [])), c)
        put(s, {"tenant": t, "name": name, "cidr": c["cidr"], "via": c.get("via", []), "standby": c.get("standby", []), "seq": s}, "prefix", t, name)
    elif op in ("delete_prefix", "delete_group"):
        check(rule, get(s, op[7:], t, name), c)
        op == "delete_group" and check("D126 a group in use is not deleted", not any(name in v.get("groups", []) for v in every(s, "vm", t)), c)
        put(s, None, op[7:], t, name)
    elif op == "put_group":
        put(s, {"tenant": t, "name": name, "seq": s}, "group", t, name)
    elif op in ("put_dhcp", "delete_dhcp"):
        put(s, c.get("dns"), "dhcp", t)
    if "address" in c and tenant:
        places[tenant["born"], c["address"]].append((s, c.get("host"), op))

# ---- Faults: what ran, and what reached what, at each moment

nodes = {n["name"]: n for n in lab["nodes"]}
CONTROLS, REFLECTORS, HOSTS = ([n for n in nodes if nodes[n]["role"] == role] for role in ("control", "reflector", "host"))
host_of = {nodes[h]["id"]: h for h in HOSTS}
events = sorted(lines("faults"), key=lambda e: e["t"])
stalls = [e for e in events if e["fault"] == "stall"]
for e in events:
    check("D14 no node ends by itself, and the cluster recovers", e["fault"] not in ("died", "stuck", "hung"), at(e["t"]), e)
first_seen = {}
for t, s in sorted(seen_at):
    first_seen.setdefault(s, t)
pod_events = [{"t": first_seen[s] if log[s].get("by") == "op" else T0 - 1, "fault": "pod", "node": log[s]["host"], "pod": log[s].get("pod")} for s in log if log[s]["op"] == "set_pod"]
facts, fact_times = defaultdict(lambda: ([-INF], [None])), []
down, cuts, pod_of, ending = set(), set(), {h: nodes[h]["pod"] for h in HOSTS}, set()
sick = set()
for e in [{"t": T0 - 100, "fault": ""}] + sorted(events + pod_events, key=lambda e: e["t"]):
    f, t = e["fault"], e["t"]
    if f == "stall":
        continue

    def fact(value, *key):
        if facts[key][1][-1] != bool(value):
            facts[key][0].append(t), facts[key][1].append(bool(value))

    ending = ending | {e["node"]} if f == "kill" else ending - {e["node"]} if f == "gone" else ending
    if f in ("kill", "pause", "died"):
        down.add(e["node"])
    elif f in ("start", "resume"):
        down.discard(e["node"])
    elif f == "disk":
        sick = sick | {e["node"]} if e["how"] else sick - {e["node"]}
    elif f == "cuts":
        cuts = {tuple(p) for p in e["pairs"]}
    elif f == "pod":
        pod_of[e["node"]] = e["pod"]
    link = lambda a, b: a not in down and b not in down and (a, b) not in cuts and (b, a) not in cuts
    half = lambda a, b: a not in down and b not in down and ((a, b) not in cuts or (b, a) not in cuts)
    most = len(CONTROLS) // 2 + 1
    good = [r for r in REFLECTORS if sum(link(r, c) for c in CONTROLS) >= most]
    for n in nodes:
        fact(n not in sick, "well", n), fact(n not in down, "runs", n), fact(n in down, "dead", n)
        fact(not (f == "kill" and e["node"] == n) and (facts["unkilled", n][1][-1] is not False or f == "start" and e["node"] == n), "unkilled", n)
    for h in HOSTS:
        reach = lambda r, link=link, pods=(pod_of[h],): link(h, r) or any(x["pod"] in pods and x["reflector"] == r and link(h, x["name"]) and link(x["name"], r) for x in lab["edges"])
        fact(any(map(reach, good)), "connected", h)
        fact(h not in down and not any(reach(r, half, [x["pod"] for x in lab["edges"]]) for r in REFLECTORS), "alone", h)
        fact(h not in down and not any((h, o) in cuts or (o, h) in cuts for o in HOSTS[:3]), "pingable", h)
        for o in HOSTS:
            fact(link(h, o), "link", h, o)
    for x in lab["edges"]:
        fact(link(x["name"], x["reflector"]), "trunk", x["name"])
    fact(not down and not cuts and not sick, "calm")
    whole = [c for c in CONTROLS if all(link(c, r) for r in REFLECTORS)]
    for c in CONTROLS:
        fact(c not in down and sum(o == c or link(c, o) or o in ending for o in CONTROLS) < most, "minority", c)
        for o in CONTROLS:
            fact(link(c, o) and c in whole and o in whole, "together", c, o)
        for o in CONTROLS + REFLECTORS:
            fact(link(c, o), "link", c, o)
        fact(not (f == "start" and e["node"] == c and e["disk"] != "same"), "intact", c), fact(True, "intact", c)
    fact(f == "delay" or f != "undelay" and facts["delayed",][1][-1], "delayed")


def always(t0, t1, *key):
    times, values = facts[key]
    i = bisect.bisect_right(times, t0) - 1
    return values[i] and (i + 1 == len(times) or times[i + 1] > t1)


def connected(h, t0, t1):
    return always(t0 - 3, t1, "connected", h) and always(t0 - 10, t1, "unkilled", h)


def stall(t0, t1):
    return "stall %.2f" % max([e["seconds"] for e in stalls if e["t"] < t1 and e["t"] + e["seconds"] > t0], default=0)


# ---- Writes

requests, reads, tokens = {}, [], defaultdict(dict)
for e in lines("load0") + lines("load1") + lines("load2"):
    if e["kind"] == "write":
        requests[e["id"]] = {**e, "attempts": []}
    elif e["kind"] == "attempt" and e["status"] != -1:
        requests[e["id"]]["attempts"].append(e)
    elif e["kind"] == "read" and e["status"] != -1:
        reads.append(e)
    elif e["kind"] == "backups":
        check("D46 at rest, all servers give the same backup", len(set(e["sums"].values())) == 1, e)
    elif e["kind"] == "token":
        tokens[e["name"]][e["event"]] = e
requests = [r for r in requests.values() if r["attempts"]]
for r in requests:
    r["attempts"].sort(key=lambda a: a["t1"])
    r["t0"] = min(a["t0"] for a in r["attempts"])
    for a in r["attempts"]:
        if a["status"] in (0, 504):
            a["results"] = [(0, None)] * len(r["ops"])
        elif r["how"] == "single" or a["status"] > 299:
            a["results"] = [(a["status"], a["body"])] * len(r["ops"])
        else:
            a["results"] = [(x["status"], next(v for k, v in x.items() if k != "status")) for x in a["body"]["results"]]
        seen_at += [(a["t1"], doc["seq"]) for status, doc in a["results"] if 0 < status < 300 and "seq" in doc]
    r["saved"] = [next((a for a in r["attempts"] if 0 < a["results"][i][0] < 300), None) for i in range(len(r["ops"]))]
    r["doubt"], r["seqs"] = any(a["status"] in (0, 504) for a in r["attempts"]), [None] * len(r["ops"])
for e in reads:
    if e["status"] == 200:
        seen_at += [(e["t1"], x["seq"]) for x in [e["body"]] + e["body"].get("items", []) + e["body"].get("records", []) if "seq" in x]
seen_at.sort()
lo_times, lo_seqs = [-INF], [0]
for t, s in seen_at:
    if s > lo_seqs[-1]:
        lo_times.append(t), lo_seqs.append(s)
lowest = lambda t: lo_seqs[bisect.bisect_left(lo_times, t) - 1]  # someone had seen this seq before t
check("B1 N8 the history has every seq that was ever shown", lo_seqs[-1] <= LAST + 50, lo_seqs[-1], LAST)


def fits(op, c):
    same = lambda *ks: all(op.get(k) == c.get(k) for k in ks)
    groups = lambda: sorted(op.get("groups", [])) == c.get("groups", []) and same("untracked")
    return op["op"] == c["op"] and same("tenant", "vm", "name") and {
        "start": lambda: same("host", *[k for k in ("address", "mac", "port") if k in op]) and groups(), "set_groups": groups, "put_dhcp": lambda: same("dns"),
        "put_prefix": lambda: all(op[k] == c.get(k, []) for k in ("via", "standby")), "put_tenant": lambda: same("cidr") and c.get("cidr6") in (None, op.get("cidr6")), "set_pod": lambda: same("host", "pod"),
    }.get(op["op"], lambda: same("host"))()


def dated(c):
    return datetime.datetime.fromisoformat(c["at"]).timestamp() - lab["wall"]


def could_have(r, i, c):
    """An attempt that was not refused had been sent by the time that the change has."""
    return fits(r["ops"][i], c) and any(a["results"][i][0] < 300 and a["t0"] - 0.002 <= dated(c) and (not a["status"] or dated(c) <= a["t1"]) for a in r["attempts"])


owner, loose = {}, defaultdict(list)
for r in sorted(requests, key=lambda r: -r["t0"]):
    for i, (op, a) in enumerate(zip(r["ops"], r["saved"])):
        s = a and a["results"][i][1].get("seq")
        if s in log and s not in owner and log[s].get("by") == r["by"] and s > lowest(r["t0"]) and could_have(r, i, log[s]):
            owner[s], r["seqs"][i] = (r, i), s
        elif not s and (a or r["doubt"]):
            loose[r["by"], op["op"], op.get("vm")].append((r, i))


def follows_from_next(s):
    c, n = log[s], s
    cause = {"put_prefix": "stop"}.get(c["op"], "delete_tenant" if c["op"].startswith("delete_") else None)
    while n < LAST and log[n].get("tenant") == c.get("tenant") and log[n]["at"] == c["at"] and log[n]["op"] != cause and (log[n]["op"] == "put_prefix" if cause == "stop" else log[n]["op"].startswith("delete_")):
        n += 1
    return n > s and log[n]["op"] == cause and (cause != "stop" or log[n]["vm"] in (lambda p: p["via"] + p["standby"])(get(s - 1, "prefix", c["tenant"], c["name"]) or {"via": [], "standby": []}))


for s in range(1, LAST + 1):
    c = log[s]
    if c.get("by") in (None, "admin") or c["op"] in ("put_edge", "delete_edge", "release", "skip", "put_combination", "delete_combination", "delete_cidr6") or s not in owner and follows_from_next(s):
        continue
    if s not in owner:
        before = owner.get(s - 1, (None, 0)) if log[s - 1]["at"] == c["at"] else (None, 0)
        found = [(r, i) for r, i in loose[c["by"], c["op"], c.get("vm")] if not r["seqs"][i] and not any(x and x < s for x in r["seqs"][i:]) and (not r["saved"][i] or dated(c) <= r["saved"][i]["t1"]) and could_have(r, i, c)]
        if found:
            r, i = owner[s] = max(found, key=lambda x: (x[0] is before[0], x[0]["t0"], -x[1]))
            r["seqs"][i] = s
    check("D1 D24 each change is one write's, which was not refused, and happens once", s in owner, at(dated(c)), c)

by_start = sorted((r["t0"], s) for s, (r, _) in owner.items())
hi_times, hi_seqs = [t for t, _ in by_start], [s - 1 for _, s in by_start] + [LAST]
for i in range(len(hi_times) - 1, -1, -1):
    hi_seqs[i] = min(hi_seqs[i], hi_seqs[i + 1])
highest = lambda t: hi_seqs[bisect.bisect_right(hi_times, t)]  # the next change was asked for after t
inside_atomic, born_of, rules_at, limits = set(), {v: get(LAST, "tenant", t)["born"] for t, v in json.load(open(DIR + "/ids.json")).items()}, {}, defaultdict(list)
for r in requests:
    seqs = [s for s in r["seqs"] if s]
    if r["how"] != "single" and any(r["saved"]):
        own = [s for s in seqs if not follows_from_next(s)]
        check("D26 a batch's ops apply in order", own == sorted(own), r["id"], seqs[:30])
    if r["how"] == "atomic" and seqs and all(r["saved"]):
        check("D111 nothing comes between an atomic batch's ops", all(log[s].get("by") == r["by"] and log[s]["at"] == log[seqs[0]]["at"] for s in range(min(seqs), max(seqs) + 1)), r["id"])
        inside_atomic.update(range(min(seqs), max(seqs)))
    if r["how"] == "atomic" and seqs and not any(r["saved"]):
        check("D111 an atomic batch with no answer is whole", all(s or op["op"] not in ("start", "move", "stop") for s, op in zip(r["seqs"], r["ops"])), r["id"], r["seqs"][:9])
    op = r["ops"][0]
    if op["op"] in ("set_quota", "delete_quota", "set_host_limit") and (r["saved"][0] or r["doubt"]):
        limits[op.get("tenant")].append((r["t0"], r["saved"][0]["t1"] if r["saved"][0] else INF, op.get("max_vms", INF)))
    for op, s, a, i in zip(r["ops"], r["seqs"], r["saved"], range(9999)):
        if op["op"] == "put_group" and s and a:
            rules_at[s] = op["rules"]
        if op["op"] == "put_tenant" and s and a:
            born = get(s, "tenant", op["tenant"])["born"]
            check("N33 a tenant's id is not used again", born_of.setdefault(a["results"][i][1]["id"], born) == born, r["id"])


def limit_values(tenant, t0, t1):
    history = [(-INF, -INF, INF if tenant else 1000)] + sorted(limits[tenant])
    return [v for (began, _, v), (_, replaced, _) in zip(history, history[1:] + [(INF, INF, 0)]) if began <= t1 and replaced >= t0]


def refusals(op, s, by, t0, t1):
    """The codes that an op may get in the state at s. None stands for success."""
    verb, t, codes = op["op"], op.get("tenant"), set()
    tenant, vm = get(s, "tenant", t), get(s, "vm", t, op.get("vm"))
    add = lambda code, when: when and codes.add(code)
    add("no_tenant", t and not tenant and verb != "put_tenant")
    add("no_vm", "vm" in op and not vm and verb != "start" or not all(get(s, "vm", t, v) for v in op.get("via", []) + op.get("standby", [])))
    add("exists", verb == "start" and vm or verb == "put_tenant" and tenant and tenant["cidr"] != op["cidr"])
    add("no_group", not all(get(s, "group", t, g) for g in op.get("groups", []) + [x["group"] for x in op.get("rules", []) if x.get("group", op["name"]) != op["name"]]))
    add("forbidden", by == "h0" and (verb in ("stop", "start") or not vm or vm["host"] not in ("", HOSTS[0])))
    add("address_taken", verb == "start" and get(s, "address", t, op.get("address")))
    add("full", verb == "start" and t == "tiny" and get(s, "vms", t) == 6)
    add("port_taken", "port" in op and tenant and (get(s, "port", op["port"]) or ports.get(op["port"]) != tenant["born"]))
    add("host_drained", verb in ("start", "move") and get(s, "drained", op["host"]))
    add("not_empty", verb == "delete_tenant" and get(s, "vms", t) or verb == "delete_group" and any(op["name"] in v.get("groups", []) for v in every(s, "vm", t)))
    add("invalid", verb == "put_prefix" and ":" in op["cidr"] and tenant and "cidr6" not in tenant)
    target = vm
    if "name" in op:
        kind = verb.split("_")[1]
        target = get(s, kind, t, op["name"])
        add("no_" + kind, not target and (verb.startswith("delete") or "if_match" in op))
    add("seq_mismatch", target and op.get("if_match", target["seq"]) != target["seq"])
    others = [rules_at.get(g["seq"]) for g in every(s, "group", t) if g["name"] != op["name"]] if verb == "delete_group" else []
    add("needed", any(x.get("group") == op["name"] for rules in others for x in rules or []))
    add(None, not codes)
    add("needed", None in others), add("forbidden", by == "h0" and vm and not vm["host"])
    add("over_quota", verb == "start" and (get(s, "vms", t) or 0) >= min(limit_values(t, t0, t1)))
    add("host_full", verb in ("start", "move") and (get(s, "on", op["host"]) or 0) >= min(limit_values(None, t0, t1)) and not (verb == "move" and vm and vm["host"] == op["host"]))
    return codes


def unchanged_answer(op, s):
    """The answer to an op that would change nothing at s, or else None."""
    verb, t = op["op"], op.get("tenant")
    vm, tenant = get(s, "vm", t, op.get("vm")), get(s, "tenant", t)
    if vm and (verb == "park" and vm.get("parked") or verb == "set_groups" and (sorted(op["groups"]), op.get("untracked")) == (vm.get("groups", []), vm.get("untracked"))):
        return vm_doc(s, vm)
    if verb == "put_prefix" and (p := get(s, "prefix", t, op["name"])) and all(sorted(p[k]) == sorted(op[k]) for k in ("via", "standby")):
        return p
    if verb == "put_group" and (g := get(s, "group", t, op["name"])) and rules_at.get(g["seq"], op["rules"]) == op["rules"]:
        return {**g, "rules": op["rules"]}
    if verb in ("put_dhcp", "delete_dhcp") and get(s, "dhcp", t) == op.get("dns"):
        return {"tenant": t, "dns": op.get("dns", [])}
    return verb == "put_tenant" and tenant and op.get("cidr6") in (None, tenant.get("cidr6")) or verb == "set_pod" and get(s, "pod", op["host"]) == op.get("pod") or "quota" in verb or "limit" in verb


def judge_token(e, by, what):
    if made := tokens.get(by):
        if made.get("revoked", {}).get("status") == 200 and e["t0"] > made["revoked"]["t1"]:
            check("D38 a revoked token gets 401", e["status"] in (0, 401, 503, 504), at(e["t0"]), what, e["via"], e["status"])
        elif made["made"]["status"] == 200 and e["t1"] < made.get("revoked", {"t0": INF})["t0"]:
            check("D38 N8 a good token gets no 401", e["status"] != 401, at(e["t0"]), what, e["via"], e["body"])
    else:
        check("D38 N8 a good token gets no 401", e["status"] != 401, at(e["t0"]), what, e["via"], e["body"])


def judge_time(e, what, is_write, timeout=7):
    via, t0, t1 = e["via"], e["t0"], e["t1"]
    if always(t0, t1, "runs", via) and (timeout == 7 or e["status"]):
        check("D3 answered in 5 s", t1 - t0 <= 5 and (e["status"] or t1 - t0 < 0.2), at(t0), what, via, e["status"], t1 - t0, stall(t0, t1))
    if is_write and always(t0 - 0.1, t1 + 0.1, "minority", via):
        check("B2 D2 no write without a majority", not any(0 < status < 300 for status, _ in e["results"]), at(t0), what, via)
        if always(t0 - 3, t1 + 0.1, "minority", via) and e["status"]:
            check("D2 503 after 3 s", e["status"] != 504, at(t0), what, via, e["status"], t1 - t0)

    def owes(m):
        touch = lambda a, b: always(t0 - 3, t1, "link", a, b) and always(t0 - 5, t1, "well", a) and always(t0 - 5, t1, "well", b)
        if via not in m or not all(touch(a, b) for a in m for b in m):
            return False
        heard = sum(all(touch(a, r) for a in m) for r in REFLECTORS)
        if all(always(t0 - 25, t1, "unkilled", a) for a in m):
            return heard > len(REFLECTORS) // 2 or len(m) == len(CONTROLS) and any(touch(a, r) for a in m for r in REFLECTORS)
        return heard == len(REFLECTORS) and all(always(t0 - 20, t1, "intact", a) for a in m)

    if e["status"] and any(map(owes, [CONTROLS, *itertools.combinations(CONTROLS, most)])):
        lost = [x["fault"] + " " + x.get("node", x.get("what", ""))[:40] for x in events if t0 - 3 < x["t"] < t1 and x["fault"] in ("kill", "pause", "cuts", "delay", "start", "resume") and "control" in x.get("node", x.get("what", ""))]
        check("D3 D23 N25 available" + (" (reads)" if not is_write else ""), e["status"] not in (503, 504), at(t0), what, via, e["status"], f"{t1 - t0:.2f}s", (e["body"] or {}).get("detail", "")[:150], lost[:4], stall(t0 - 3, t1))


acked, waited = {}, {}  # by seq
for r in requests:
    for a in r["attempts"]:
        judge_token(a, r["by"], r["id"]), judge_time(a, r["id"], True, r["timeout"])
        check("D32 a documented status", a["status"] in (0, 200, 202, 401, 403, 404, 408, 409, 412, 422, 429, 503, 504), r["id"], a["status"], a["body"])
        if a["status"] == 429 and len(r["ops"]) == 1:
            check("D13 no 429 for a single write below 1,000 a second", lowest(a["t1"] + 0.2) - lowest(a["t0"] - 1) > 1000, at(a["t0"]), r["id"], a["body"], lowest(a["t1"] + 0.2) - lowest(a["t0"] - 1))
        if r["how"] == "atomic" and 0 < a["status"] < 300:
            statuses = [status for status, _ in a["results"]]
            check("D111 N52 all or none", max(statuses) < 300 or min(statuses) > 299 and statuses.count(424) == len(statuses) - 1, r["id"], statuses[:20])
    for i, op in enumerate(r["ops"]):
        first, s = r["saved"][i], r["seqs"][i]
        if first:
            doc = first["results"][i][1]
            plain = {k: v for k, v in doc.items() if k != "fed" and not (k == "parked" and "via" in doc)}
            if s:
                acked[s] = first["t1"]
                check("D1 a write has its place between its request and its answer", lowest(r["t0"]) < s <= highest(first["t1"]), at(r["t0"]), r["id"], i, op, s, lowest(r["t0"]), highest(first["t1"]))
                check("D25 N40 a saved write met its conditions", None in refusals(op, s - 1, r["by"], 0, 0), r["id"], op, s)
                if "vm" in op:
                    v = get(s, "vm", op["tenant"], op["vm"]) or {k: v for k, v in get(s - 1, "vm", op["tenant"], op["vm"]).items() if k != "parked"}
                    check("D1 a write's answer is its change", plain == {**vm_doc(s, v), "seq": s}, r["id"], doc, log[s])
                end = max(x or 0 for x in r["seqs"]) if r["how"] == "atomic" else s
                begin = min(x for x in r["seqs"] if x) - 1 if r["how"] == "atomic" else s - 1
                for tenant, key in ([(op["tenant"], ("vms", op["tenant"]))] if op["op"] == "start" else []) + ([(None, ("on", op["host"]))] if op["op"] in ("start", "move") and i < 50 else []):
                    check("N45 limits are exact", r["by"] == "h0" or (get(end, *key) or 0) <= max(get(begin, *key) or 0, *limit_values(tenant, r["t0"], first["t1"])), r["id"], op)
            else:
                window = range(lowest(r["t0"]), highest(first["t1"]) + 1)
                check("B1 D1 N8 a confirmed write is in the history, or changed nothing", any(None in refusals(op, x, r["by"], 0, 0) and unchanged_answer(op, x) in (True, plain) for x in window), at(r["t0"]), r["id"], i, op, doc, window)
        for a in r["attempts"]:
            status, body = a["results"][i]
            if status == 200 and r["wait"] and "seq" in body:
                waited[body["seq"]] = min(waited.get(body["seq"], INF), a["t1"])
            if status == 200 and r["wait"] and op["op"] in ("start", "move") and s and get(highest(a["t1"]), "vm", op["tenant"], op["vm"]) == get(s, "vm", op["tenant"], op["vm"]):
                check("N39 no 200 to a wait while the VM's host is away", not any(always(r["t0"] - 0.05, a["t1"] + 0.05, how, op["host"]) for how in ("dead", "alone")), at(r["t0"]), at(a["t1"]), r["id"], op)
            if status == 200 and r["wait"] and op["op"] == "put_prefix" and s and get(end := highest(a["t1"]), "prefix", op["tenant"], op["name"]) == get(s, "prefix", op["tenant"], op["name"]):
                hosts = [vm["host"] for v in op["via"] + op["standby"] if (vm := get(s, "vm", op["tenant"], v)) == get(end, "vm", op["tenant"], v) and vm["host"]]
                headless = lambda h: always(r["t0"] - 0.05, a["t1"] + 0.05, "alone", h) and always(r["t0"] - 10, a["t1"], "pingable", h) and always(r["t0"] - 25, a["t1"], "unkilled", h)
                check("N76 no 200 to a prefix's wait while a member's host is headless", not any(map(headless, hosts)), at(r["t0"]), r["id"], a["via"], op)
            if 0 < status < 300 and r["wait"] and i < 3 and all(connected(h, r["t0"], a["t1"]) for h in HOSTS) and all(always(a["t0"] - 3, a["t1"], "together", a["via"], c) for c in CONTROLS):
                check("D12 a wait ends while all are connected", status == 200, at(a["t0"]), at(a["t1"]), r["id"], a["via"], op)
            if status in (0, 401, 408, 429, 503):
                continue
            if first and a is not first and (status < 300 or a["t0"] > first["t1"]):
                check("D1 D24 a repeat gets the same answer", status < 300 and body == doc, r["id"], i, doc, body)
            if r["how"] == "batch" and r["key"] and len(r["ops"]) > 1:
                earliest = next(x for x in r["attempts"] if 0 < x["status"] < 300)
                a is not earliest and check("N41 a repeated batch gets its first answers", body == earliest["results"][i][1], r["id"], i, body, earliest["results"][i][1])
            if status > 299 and status != 424:
                t0 = r["t0"] if r["how"] == "batch" else a["t0"]
                if body["code"] == "host_down":
                    hosts = [w for w in body["detail"].replace(",", " ").replace(":", " ").split() if w in HOSTS]
                    check("D87 no connected host is refused", not hosts or not all(connected(h, t0, a["t1"]) for h in hosts), at(t0), f"{a['t1'] - t0:.2f}s", r["id"], a["via"], op, body["detail"][:90], stall(t0 - 4, a["t1"]))
                elif not (r["how"] == "atomic" and (body["code"] in ("host_full", "over_quota") or any(o["tenant"] == op["tenant"] for o in r["ops"][:i]))):
                    near = (lambda seqs: [x for x in seqs if x and not follows_from_next(x)]) if r["how"] == "batch" else (lambda _: [])
                    window = range(max([lowest(t0)] + near(r["seqs"][max(0, i - 9):i])), min([highest(a["t1"]) + 1] + near(r["seqs"][i:i + 9])))
                    check("D1 D25 a refusal is true at some moment of its request", any(body["code"] in refusals(op, x, r["by"], t0, a["t1"]) for x in window), at(t0), r["id"], i, op, body, window)

for n, ev in tokens.items():
    if ev.get("revoked", {}).get("status") == 200 and "streamed" in ev:
        check("D38 a revoked token's stream ends before any later change", ev["streamed"]["last"] <= highest(ev["revoked"]["t1"]), n, ev)

# ---- Reads


def answer_at(path, query, s):
    """The body, or else the code of a 404."""
    def page(items, name=lambda x: x["name"]):
        items = [x for x in sorted(items, key=name) if name(x) > query.get("after", "")]
        limit = int(query.get("limit", 1000))
        return {"items": items[:limit], **({"next": name(items[limit - 1])} if len(items) > limit else {})}

    ids = {born: id for id, born in born_of.items()}
    tenant_doc = lambda t: {**{k: v for k, v in t.items() if k != "born"}, "id": ids.get(t["born"])}
    group_doc = lambda g: {**g, "rules": rules_at.get(g["seq"])}
    if path == ["tenants"]:
        return page(map(tenant_doc, every(s, "tenant")))
    if path[0] == "hosts":
        return get(s, "host", path[1]) and page([vm_doc(s, v) for t in names["tenant",] for v in every(s, "vm", t) if v["host"] == path[1]], lambda v: v["tenant"] + "/" + v["name"]) or "no_host"
    t = path[1]
    if not (tenant := get(s, "tenant", t)):
        return "no_tenant"
    if len(path) == 2:
        return tenant_doc(tenant)
    if path[2] == "dhcp":
        return {"tenant": t, "dns": get(s, "dhcp", t) or []}
    if path[2] == "quota":
        return {"tenant": t, "vms": get(s, "vms", t) or 0}
    if path[2] == "addresses":
        seqs, limit = [x[0] for x in places[tenant["born"], path[3]] if x[0] <= s], int(query["limit"])
        return {"tenant": t, "address": path[3], "records": [log[x] for x in seqs[-limit:]], "after": seqs[-limit - 1] if len(seqs) > limit else 0}
    kind, doc = {"vms": ("vm", lambda v: vm_doc(s, v)), "prefixes": ("prefix", lambda p: prefix_doc(s, p)), "groups": ("group", group_doc)}[path[2]]
    if len(path) == 3:
        return page(map(doc, every(s, kind, t)))
    return doc(x) if (x := get(s, kind, t, path[3])) else "no_" + kind


converged_at = []
for e in reads:
    url = urllib.parse.urlsplit(e["path"])
    path, query, body, t0, t1 = url.path.split("/")[2:], dict(urllib.parse.parse_qsl(url.query)), e["body"], e["t0"], e["t1"]
    judge_token(e, e["by"], e["path"]), judge_time(e, e["path"], False)
    if path == ["status"] and e["status"] and always(t0, t1, "runs", e["via"]):
        check("D35 N54 status needs no majority", e["status"] == 200, at(t0), e["via"], body)
    if e["status"] not in (200, 404):
        continue
    if path[0] in ("tenants", "tokens", "backup", "limits"):
        check("D29 no linearizable read without a majority", not always(t0 - 0.1, t1 + 0.1, "minority", e["via"]), at(t0), e["via"], e["path"])
    if path == ["backup"]:
        pass
    elif path == ["tokens"]:
        listed = {x["name"] for x in body["items"]}
        for n, ev in tokens.items():
            if ev.get("revoked", {}).get("status") == 200 and ev["revoked"]["t1"] < t0:
                check("N8 a revoked token is not listed", n not in listed, at(t0), n)
            elif ev["made"]["status"] == 200 and ev["made"]["t1"] < t0 and t1 < ev.get("revoked", {"t0": 0})["t0"]:
                check("N8 a token is listed", n in listed, at(t0), n)
    elif path == ["edges"]:
        for x in body["items"]:
            if x["name"] in nodes and x["reflector"] in nodes and always(t0 - 4, t1, "runs", e["via"]):
                if always(t0 - 6, t1, "trunk", x["name"]) and always(t0 - 6, t1, "link", e["via"], x["reflector"]):
                    check("D103 an edge with a trunk is not called down", x["state"] != "down", at(t0), e["via"], x)
                if always(t0 - 10, t1, "dead", x["name"]):
                    check("D103 a dead edge is not called up", x["state"] != "up", at(t0), e["via"], x)
    elif path == ["pods"]:
        if always(t0 - 12, t1, "calm"):
            check("D101 D103 no fallback in a calm", not any(x["direct"] for x in body["items"]) or any(t0 - 12 < p["t"] < t1 + 1 for p in pod_events), at(t0), body)
    elif path == ["trace"]:
        if e["status"] == 200:
            window = {json.dumps(get(s, "vm", query["tenant"], query["address"])) for s in range(min(lowest(t0 - 4), LAST), highest(t1) + 1)}
            v = json.loads(window.pop())
            if not window and v and body["confirmed"]:
                h, src, what = v["host"], query["from"], (at(t0), e["via"], e["path"], body["verdict"], body["problems"], stall(t0, t1))
                if h and (always(t0 - 0.2, t1, "dead", h) or always(t0 - 0.2, t1, "dead", src)) or not h and connected(src, t0, t1):
                    check("D62 a trace says reachable only if it is so", body["verdict"] != "reachable", *what)
                elif h and connected(h, t0 - 1, t1) and connected(src, t0 - 1, t1) and always(t0 - 1, t1, "link", src, h):
                    check("D62 a trace calls no reached VM unreachable", body["verdict"] != "unreachable", *what)
    elif path == ["status"]:
        converged_at.append((t1, body["converged_seq"], e["via"]))
    elif path in (["hosts"], ["fleet"]):
        for h, state in [(h["name"], h["state"]) for h in body["items"]] if path == ["hosts"] else zip(body["names"] or [], body["states"] or []):
            check("D61 no host's table differs", state != "differs", at(t0), e["via"], h)
            if h in HOSTS and connected(h, t0 - 1, t1) and always(t0 - 1, t1, "runs", e["via"]):
                check("D86 a connected host is not called down", state not in ("down", "headless"), at(t0), e["via"], path, h, state, stall(t0 - 4, t1))
            if h in HOSTS and always(t0 - 10, t1, "dead", h):
                check("D86 a dead host is not called up", state in ("down", "unknown", "drained"), at(t0), e["via"], path, h, state)
    elif path == ["limits"]:
        check("N45 N8 limits read as they were set", body["vms_per_host"] in limit_values(None, t0, t1), at(t0), e)
    elif path[-1] == "routes":
        mine = {(v["tenant"], v["address"], v["seq"]) for t in names["tenant",] for v in every(LAST, "vm", t) if v["host"] == path[1]}
        check("D62 B3 at the end a host has just its VMs", mine == {(v["tenant"], v["address"], v["seq"]) for v in body["vms"]}, path, mine ^ {(v["tenant"], v["address"], v["seq"]) for v in body["vms"]})
        for x in body["routes"]:
            v = get(LAST, "vm", x.get("tenant"), get(LAST, "address", x.get("tenant"), x.get("address")))
            check("B12 D62 at the end each route is an exception or a marker, and right", (v["host"], v["seq"]) == (x["host"], x["seq"]) if x["kind"] == "exception" and v else x["kind"] != "exception" and not (v and v["host"]), path, x, v)
    else:
        if e["status"] == 200 and path[-1] == "quota":
            quota = body.pop("max_vms")
            check("N45 N8 limits read as they were set", (INF if quota is None else quota) in limit_values(path[1], t0, t1), at(t0), e, quota)
        for x in ([body] + body.get("items", [])) if e["status"] == 200 else []:
            for v in x.pop("host_down", []):
                hosts = {(get(s, "vm", x["tenant"], v) or {}).get("host") for s in range(min(lowest(t0), LAST), highest(t1) + 1)}
                check("D86 a prefix calls no connected host down", not all(connected(h, t0 - 1, t1) for h in hosts if h), at(t0), e["via"], x, v)
            if "via" in x and "parked" in x:
                x["parked"].sort()
            if "rules" in x and x["seq"] not in rules_at:
                x["rules"] = None
            if "id" in x and x["id"] not in born_of:
                x["id"] = None
        got, window = body if e["status"] == 200 else body["code"], range(min(lowest(t0), LAST), highest(t1) + 1)
        check("D29 D30 D108 D111 a read is the state at one moment of its request", any(s not in inside_atomic and answer_at(path, query, s) == got for s in window if s == window[0] or path[0] == "hosts" or log[s].get("tenant") != "bulk" or s - 1 in inside_atomic),
              at(t0), e["via"], e["path"], window, str(got)[:500], str(answer_at(path, query, window.start))[:500])

# ---- Probes

FORWARDED, DELIVERED, NO_ROUTE, NO_VM, NOT_READY = range(1, 6)
probes = {}
for line in open(DIR + "/probes.txt"):
    w = line.split()
    if w[0] == "S" and len(w) == 6:
        address = str(ipaddress.ip_address(int(ipaddress.ip_address(w[5])) & 0xffffffff)) if w[5].startswith("fd12") else w[5]
        probes[w[1]] = [float(w[2]), float(w[2]), host_of[int(w[3])], int(w[4]), address, [], int(w[1]) & 0xffff]
    elif len(w) == 9 and w[1] in probes:
        probes[w[1]][5].append(tuple(map(int, w[2:8])))
        probes[w[1]][1] = float(w[8])

# A change is owed 3 s after its answer, at once after a 200 to its wait, and 3 s after a stream has shown it.
owed_at = lambda s: min(acked.get(s, first_seen.get(s, INF) + 1) + 3, waited.get(s, INF))
converged_at.sort()
conv_times, conv_seqs = [-INF], [(0, None)]
for t, s, via in converged_at:
    if s > conv_seqs[-1][0]:
        conv_times.append(t), conv_seqs.append((s, via))
floors, pending, flows, statics = defaultdict(int), defaultdict(list), {}, {}
NETS = {}
for t0, t1, source, tenant, address, path, flow in probes.values():
    path.sort()
    born = born_of.get(tenant)
    show = lambda *more: (at(t0), f"{t1 - t0:.3f}s", source, log[born]["tenant"], tenant, address, path, *more, stall(t0 - 3, t1))
    if not born or t0 > events[-1]["t"] - 0.5:
        continue
    if path:
        check("B5 D7 isolated", all(p[4] == tenant for p in path)) or wrongs["B5 D7 isolated"].append(show())
        check("B6 D8 loop-free", len({p[2] for p in path}) == len(path) <= 3) or wrongs["B6 D8 loop-free"].append(show())
    name, top = log[born]["tenant"], highest(t1 + 0.5 * (not path or path[-1][1] == FORWARDED))
    if (get(top, "tenant", name) or {}).get("born") != born and not address.startswith("10."):
        continue
    ends = path[-1] if path else (0, 0, 0, 0, 0, 0)
    got = host_of.get(ends[2]) if ends[1] == DELIVERED else None
    t1x = t1 + 0.05
    sure = connected(source, t0, t1x)

    def judge(rule, holds, *more):
        checks[rule] += 1
        holds or wrongs[rule].append(show(*more))

    for hop in path:
        if hop[1] == FORWARDED and hop[3] in host_of and always(t0 - 10, t1x, "dead", host_of[hop[3]]) and connected(host_of[hop[2]], t0 - 7, t1x):
            judge("B7 D9 withdrawn", False)
    if sure and not always(t0, t1, "delayed"):
        judge("N17 a connected host answers, and is ready", path and path[0][1] != NOT_READY)
    if path and path[0][0] == 0 and always(t0 - 3.2, t1x + 0.1, "alone", source) and not always(t0, t1, "pingable", source):
        since = facts["alone", source][0][bisect.bisect_right(facts["alone", source][0], t0) - 1]
        if facts["pingable", source][0][bisect.bisect_right(facts["pingable", source][0], t0) - 1] < t0 - 0.2:
            judge("B8 D10 static", statics.setdefault((source, since, tenant, address, flow), path[0]) == path[0], statics[source, since, tenant, address, flow])

    if not address.startswith("10."):  # in a prefix
        ip = ipaddress.ip_address(address)
        covers = lambda p: ip in NETS.setdefault(p["cidr"], ipaddress.ip_network(p["cidr"]))
        longest = lambda s: max(filter(covers, every(s, "prefix", name)), key=lambda p: NETS[p["cidr"]].prefixlen, default={"via": [], "standby": [], "seq": 0})
        changes = sorted(x for n in names["prefix", name] for x in past["prefix", name, n][0] if born < x <= top)
        if got:
            c = log.get(ends[5], {})
            since = max([x for x in changes if first_seen[x] + 4 < t0], default=born) if sure and len(path) <= 2 else born
            judge("D106 only a member gets a prefix's packet", c.get("tenant") == name and any(c["vm"] in p["via"] + p["standby"] and get(x, "vm", name, c["vm"])["port"] == c["port"] for x in changes if x >= since for p in [longest(x)]), c, longest(top))
        p = longest(top)
        members = {v: get(top, "vm", name, v) for v in p["via"] + p["standby"]}
        if sure and all(owed_at(x) < t0 for x in changes[-6:] + [v["seq"] for v in members.values()]):
            usable = lambda v: v["host"] and connected(v["host"], t0, t1x) and always(t0 - 0.1, t1x, "link", source, v["host"])
            lost = lambda v: not v["host"] or always(t0 - 10, t1x, "dead", v["host"]) and connected(source, t0 - 7, t1x)
            if all(usable(v) or lost(v) for v in members.values()):
                owed = [members[v]["seq"] for v in p["via"] if usable(members[v])] or [members[v]["seq"] for v in p["standby"] if usable(members[v])]
                judge("D105 a prefix's packet goes to a member, else a standby, else nowhere", (got and ends[5] in owed and len(path) <= 2) if owed else not got, p, owed)
                if got:
                    judge("D107 one flow, one VM", flows.setdefault((tenant, address, flow, p["seq"], tuple(log[x]["vm"] for x in owed)), log[ends[5]]["vm"]) == log[ends[5]]["vm"], p)
        continue

    everything = places[born, address]
    history = everything[:bisect.bisect_right(everything, (top + 1,))]
    for hop in path:
        _, result, host, to, _, seq = hop
        key = (host, tenant, address)
        if result == NOT_READY:
            continue
        if pending[key]:
            floors[key] = max([floors[key]] + [s for t, s in pending[key] if t < t0])
            pending[key] = [(t, s) for t, s in pending[key] if t >= t0]
        if result == DELIVERED or result == FORWARDED and seq:
            c = log.get(seq, {})
            judge("D1 B5 a route is a saved placement of that tenant's", seq <= top and (c.get("address"), c.get("host")) == (address, host_of.get(to or host)) and get(seq, "tenant", c["tenant"])["born"] == born, c)
        elif result == FORWARDED:  # by a block: there has been no VM, or it is at home, or has stopped there
            start = max(0, bisect.bisect_left(history, (floors[key],)))
            seq = 0 if not floors[key] else next((s for i, (s, h, op) in enumerate(history[start:], start) if h == host_of.get(to) or op == "stop" and history[i - 1][1] == host_of.get(to)), -1)
        elif not seq:
            continue
        judge("B4 D6 no-revert", seq >= floors[key], hop, "had", floors[key], history[-5:])
        if not (hop[0] and result == DELIVERED and not connected(host_of[host], t0, t1)):  # a VM that other hosts have brought changes no route there
            pending[key].append((t1, seq))
    real = [x for x in history[-40:] if x[2] != "release"]
    due = [x for x in real if owed_at(x[0]) < t0]
    conv = conv_seqs[bisect.bisect_left(conv_times, t0) - 1]
    if real and real[-1][0] <= conv[0] and real[-1] not in due and sure and (not real[-1][1] or connected(real[-1][1], t0 - 3, t1x) and always(t0 - 0.1, t1x, "link", source, real[-1][1])) and connected(source, t0 - 3, t1x):
        if real[-1][1] or not got or connected(got, t0 - 3, t1x):
            judge("D35 converged_seq is not ahead of a connected host", got == real[-1][1], conv, real[-3:])
    if not due:
        continue
    seq, host, _ = due[-1]
    rule = "D12 converged after a wait" if waited.get(seq, INF) < t0 < acked.get(seq, INF) + 3 else "B9 D11 caught up" if not all(always(t0 - 6, t1, "connected", h) for h in (source, host) if h) else "B3 D4 converged"
    later = real[real.index(due[-1]):]
    if sure and len(later) > 1 and all(h and connected(h, t0, t1x) and all(always(t0 - 3, t1x, "link", o, h) for o in (source, host)) for _, h, _ in later):
        moves = sum(op != "set_groups" for _, _, op in later[1:])
        # The old host cannot relay a probe back to its source (D8), so the new host may lose one before the move is answered.
        if moves >= 2 and source not in [h for _, h, _ in later]:
            judge("B10 two moves black-hole nothing for over 0.5 s", got or t0 < acked.get(later[-1][0], INF) + 0.5, later, [at(acked.get(x[0], INF)) for x in later])
        moves < 2 and not any(h == source and op == "move" and t0 < acked.get(x, INF) for x, h, op in later[1:]) and judge("B10 one move loses no probe" if moves else "D122 N84 a change of groups loses no probe", got, later, [at(acked.get(x[0], INF)) for x in later])
    if path and path[0][1] != NOT_READY and not sure and always(owed_at(seq) - 4.5, t1x, "connected", source) and host and due[-1] == real[-1] and connected(host, t0 - 3, t1x) and always(t0 - 3, t1x, "link", source, host):
        judge("N17 D12 a host that is back and ready is right", got == host and ends[5] == seq, real[-3:], "owed", at(owed_at(seq)))
    if sure and (not host or connected(host, t0, t1x)):
        if due[-1] != real[-1] or not host:
            judge(rule + (": nothing after a stop" if not host else ": nothing older"), not got or ends[5] >= seq, real[-4:], "owed", at(owed_at(seq)))
        elif always(t0 - 0.1, t1x, "link", source, host):
            judge(rule, got == host and ends[5] == seq and len(path) <= 2, real[-3:], "owed", at(owed_at(seq)))
    elif host and due[-1] == real[-1] and always(t0 - 0.1, t1x, "link", source, host):
        owed = owed_at(seq)
        if {source, host} <= set(HOSTS[:3]) and connected(source, owed - 3, owed) and connected(host, owed - 3, owed):
            judge("D5 steady", got == host, real[-2:])
        elif sure and connected(host, owed - 3, owed + 3) and always(owed - 3, t1x, "pingable", host):
            judge("N10 headless", got == host, real[-2:])

summary = {"checks": checks, "wrong": {rule: len(w) for rule, w in wrongs.items()}, "requests": sum(len(r["attempts"]) for r in requests), "reads": len(reads), "changes": LAST, "probes": len(probes),
           "faults": sum(e["fault"] in ("kill", "pause", "delay") or e["fault"] == "cuts" and "[] " not in e["what"] for e in events)}
json.dump(summary, open(DIR + "/summary.json", "w"))
for rule in sorted(checks):
    if wrongs[rule] or os.environ.get("ALL"):
        print(f"{len(wrongs[rule]):6} of {checks[rule]:8}  {rule}")
        w = wrongs[rule]
        for example in w[::max(1, len(w) // int(os.environ.get("EXAMPLES", 3)))][:int(os.environ.get("EXAMPLES", 3)) + 1]:
            print("        ", " ".join(map(str, example))[:1300])
print({k: v for k, v in summary.items() if k not in ("checks", "wrong")}, "wrong:", sum(map(len, wrongs.values())), "load", events[-1].get("load"))
sys.exit(any(wrongs.values()))
