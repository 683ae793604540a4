#!/usr/bin/env python3
"""churn.py SEED [SECONDS] [WORD...]: records clients and probes on a small, crowded cluster under random faults, and judges the record.

It adds what the audit cannot see: markers that are released, more hosts than shares, hosts and tenants that come and go, batches, If-Match,
lists, histories and streams, changes of members, and faults short of a cut (loss, resets, a link that flaps or drops large packets, a node that stutters).
Every host is asked for every address, again and again. Words: five (servers), members, disks, power, fat (a log that is compacted often), high (host ids), mild (one fault at a time), wild (six), calm (no fault),
damage (first spoil the record in seven ways, and see each caught).
Run it as root, from the repository's root, after make build. It exits with 1 if a promise is broken.
"""
import os, sys; sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
import bisect, collections, datetime, multiprocessing, pickle
import kit, outside
from outside import *
from kit import *

kit.build = outside.build = lambda: None
own_network()
SEED, SECONDS, WORDS = int(sys.argv[1]), int((sys.argv[2:] or [60])[0]), set(sys.argv[3:])
CIDRS = {"blue": "10.0.0.0/27", "red": "10.0.0.0/28", "tiny": "10.0.0.0/29"}
UNKNOWN, now = (0, 504), time.time
checked, broken = collections.Counter(), collections.defaultdict(list)


def judge(rule, holds, at, why):
    checked[rule] += 1
    if not holds:
        broken[rule].append((at, why()))


def prober(targets, out, key):
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    s.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)
    probes = []

    def drain(seconds):
        end = now() + seconds
        while select.select([s], [], [], max(0, end - now()))[0]:
            _, n, *fields = struct.unpack(">4sQBB2xIIIQ", s.recv(64)[:36])
            probes[n][5].append(tuple(fields))
            probes[n][1] = now()

    while todo := json.loads(pathlib.Path(targets).read_text()):
        for tenant, address in todo["keys"]:
            tail = struct.pack(">I", tenant) + ipaddress.ip_address(f"::ffff:{address}").packed
            for name, ip in todo["hosts"]:
                request = b"PRQ1" + struct.pack(">Q", len(probes)) + tail
                probes.append([now(), now(), name, tenant, address, []])
                s.sendto(request + hmac.digest(key, request, hashlib.sha256)[:16], (ip, 4791))
            drain(0.0015)
    drain(0.5)
    pathlib.Path(out).write_bytes(pickle.dumps(probes))


class World:
    """The faults in force, and each state that they have made."""

    def __init__(self, c):
        self.c, self.lock, self.down, self.cuts, self.gone, self.started, self.states, self.story = c, threading.RLock(), {}, {}, set(), {}, [], []
        self.note("begin")

    def note(self, what):
        with self.lock:
            pairs = {frozenset((a, b)) for these, those, _ in self.cuts.values() for a in these for b in those if a != b}
            self.states.append((now(), dict(self.down), pairs, set(self.c.nodes) - self.gone, dict(self.started)))
            self.story.append((now(), what))

    def filter(self, off=()):
        with self.lock:
            rules = []
            for n, (these, those, kind) in self.cuts.items():
                a, b = ("{" + ", ".join({self.c.nodes[x]["ip"] for x in group}) + "}" for group in (these, those))
                there, back = f"ip saddr {a} ip daddr {b}", f"ip saddr {b} ip daddr {a}"
                rules += [] if n in off else {"cut": [f"{there} drop", f"{back} drop"], "flap": [f"{there} drop", f"{back} drop"], "one-way": [f"{there} drop"],
                          "loss": [f"{w} numgen random mod 100 < {20 + n % 3 * 20} drop" for w in (there, back)], "large": [f"{w} ip length > {300 + n % 2 * 1200} drop" for w in (there, back)],
                          "reset": [f"{w} tcp flags & rst == 0 reject with tcp reset" for w in (there, back)], "no-dial": [f"{there} tcp flags & (syn | ack) == syn drop"]}[kind]
            text = "table ip f {}\ndelete table ip f\ntable ip f { chain in { type filter hook input priority 0;\n" + "\n".join(rules) + "\n}\n}"
            subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def live(self, role):
        return [n for n in list(self.c.nodes) if n.startswith(role) and n not in self.gone and "pid" in self.c.nodes[n]]

    def fault(self, n, dice, seconds):
        c, end = self.c, now() + seconds
        hosts, controls, reflectors = self.live("host"), self.live("control"), self.live("reflector")
        role = dice.choice([hosts, hosts, controls, controls, reflectors, reflectors, reflectors])
        these = dice.sample(role, dice.choice([1, 1, 2, 3]) if role is hosts else dice.choice([1, 1, 1, 2, 3]) if role is reflectors else 1)
        if dice.random() < 0.5:
            those = dice.choice([hosts + controls + reflectors] * 2 + [controls + reflectors, controls, reflectors, hosts, dice.sample(hosts + controls + reflectors, 6), dice.sample(controls + reflectors, 2)])
            those, kind = [x for x in those if x not in these], dice.choice(["cut"] * 4 + ["flap", "flap", "one-way", "loss", "loss", "large", "reset", "no-dial"])
            if not those:
                return
            with self.lock:
                self.cuts[n] = (these, those, kind)
                self.note(f"#{n} {kind} {these} from {those}"), self.filter()
            on, off = dice.choice([0.3, 0.9, 1.6, 2.2]), dice.choice([0.05, 0.2, 0.6])
            while kind == "flap" and now() + on + off < end:
                time.sleep(on), self.filter(off=[n]), time.sleep(off), self.filter()
            time.sleep(max(0, end - now()))
            with self.lock:
                del self.cuts[n]
                self.filter(), self.note(f"#{n} heals")
            return
        kind = dice.choice(["kill", "kill", "term", "pause", "pause", "stutter", "stutter", "loop"])
        if power := "power" in WORDS and dice.random() < 0.35:
            kind, these, end = "kill", dice.choice([controls, controls + reflectors, controls[1:] + reflectors, controls + reflectors + hosts[:4]]), now() + seconds / 4
        with self.lock:
            these = [x for x in these if x not in self.down and x not in self.gone]
            if not these or not power and role is controls and sum(x in self.down for x in controls) >= (len(controls) - 1) // 2 and kind not in ("pause", "stutter"):
                return
            self.down.update({x: kind for x in these}), self.note(f"#{n} {kind} {these}")
        send = lambda number: [c.nodes[x]["process"].send_signal(number) for x in these]
        if kind in ("pause", "stutter"):
            on, off = dice.choice([0.15, 0.5, 1.3, 1.9, 2.3]), dice.choice([0.01, 0.05, 0.3])
            send(signal.SIGSTOP)
            while kind == "stutter" and now() + on + off < end:
                time.sleep(on), send(signal.SIGCONT), time.sleep(off), send(signal.SIGSTOP)
            time.sleep(max(0, end - now())), send(signal.SIGCONT)
        else:
            send(signal.SIGTERM if kind == "term" else signal.SIGKILL), [c.nodes[x]["process"].wait() for x in these]
            life = dice.choice([0.1, 0.4, 1, 2])
            while kind == "loop" and now() + life < end:
                [c.restart(x) for x in these], time.sleep(life), c.lose(*these)
            time.sleep(max(0, end - now()))
            for x in these:
                if "disks" in WORDS and dice.random() < 0.4 and len(these) == 1 and not power:
                    shutil.rmtree(c.nodes[x]["data_dir"] if role is not hosts else c.nodes[x]["argv"][4], ignore_errors=True)
                    self.story.append((now(), f"{x} is emptied"))
                c.restart(x)
                self.started[x] = now()
        with self.lock:
            [self.down.pop(x) for x in these], self.note(f"#{n} {these} back")


class Truth:
    """What the faults alone say: who is connected, and where writes are owed."""

    def __init__(self, states):
        self.times, self.facts = [s[0] for s in states], []
        for _, down, cuts, nodes, started in states:
            talk = lambda a, b: a not in down and b not in down and frozenset((a, b)) not in cuts
            controls, reflectors, hosts = ([n for n in nodes if n.startswith(r)] for r in ("control", "reflector", "host"))
            informed = [r for r in reflectors if 2 * sum(talk(r, s) for s in controls) > len(controls)]
            connected = {h for h in hosts if any(talk(h, r) for r in informed)}
            owed = {s for group in itertools.combinations(controls, len(controls) // 2 + 1) for s in group if all(talk(a, b) for a in group for b in (*group, *reflectors))}
            most = {s for group in itertools.combinations(controls, len(controls) // 2 + 1) for s in group
                    if all(talk(a, b) for a in group for b in group) and 2 * sum(all(talk(a, r) for a in group) for r in reflectors) > len(reflectors)}
            hard = lambda x: x in down and down[x] in ("kill", "pause")
            alone = {s for s in controls if s not in down and 2 * sum(not hard(o) for o in controls) <= len(controls)}
            self.facts.append(dict(down=down, cuts=cuts, connected=connected, owed=owed, most=most, alone=alone, started=started, nodes=nodes, informed=informed,
                                   open={h for h in hosts if h not in down and not any(frozenset((h, o)) in cuts for o in hosts)}))

    def span(self, a, b):
        return self.facts[max(0, bisect.bisect_right(self.times, a) - 1):bisect.bisect_right(self.times, b)]

    def connected(self, h, a, b, since=3):
        span = self.span(a - since, b)
        return all(h in f["connected"] for f in span) and a - span[-1]["started"].get(h, 0) > 5


def record(c):
    api, world, log, running = c.api, World(c), [], [True]
    tenants, targets, host_ids = [], f"{c.dir}/targets", {}

    def ask(via, method, path, body=None, **how):
        began, answer = now(), api.on(via, method, path, body, **how)
        return dict(t0=began, t1=now(), via=via, status=answer.status, body=answer.body, method=method, path=path, patience=how["timeout"])

    def write(dice, ops, patience=25):
        wait, key, tries, op = "?wait=converged" * (dice.random() < 0.25), secrets.token_hex(8), [], ops[0]
        vms, headers = f"/v1/tenants/{op.get('tenant')}/vms", {"If-Match": f'"{op["if_match"]}"'} if "if_match" in op and len(ops) == 1 else {}
        request = (("POST", "/v1/batch", {"ops": ops}) if len(ops) > 1 or op["op"] not in ("start", "move", "stop") else
                   ("POST", vms, {"name": op["vm"], **{k: op[k] for k in ("host", "address") if k in op}}) if op["op"] == "start" else
                   ("POST", f"{vms}/{op['vm']}/move", {"host": op["host"]}) if op["op"] == "move" else ("DELETE", f"{vms}/{op['vm']}", None))
        log.append(dict(ops=ops, tries=tries))
        end = now() + patience
        while now() < end:
            tries.append(t := ask(dice.choice(world.live("control")), request[0], request[1] + wait, request[2], key=key, headers=headers, timeout=dice.choice([0.5, 6])))
            if t["status"] in (0, 408, 429, 503, 504):
                time.sleep(0.05)
                continue
            t["results"] = (t["body"]["results"] if request[1] == "/v1/batch" and t["status"] < 300 else
                            [{"status": t["status"], "vm" if t["status"] < 300 else "problem": t["body"]}] * len(ops))
            if t["status"] >= 300 or any(r["status"] >= 300 for r in t["results"]) and len(ops) == 1 or dice.random() > 0.1:
                return t["results"]

    def aim(go=True):
        keys = [(t["id"], str(a)) for t in {**{t["name"]: t for t in tenants}, "old": tenants[max(0, len(tenants) - 4)]}.values() for a in ipaddress.ip_network(t["cidr"]).hosts()]
        pathlib.Path(targets + "~").write_text(json.dumps(go and {"keys": sorted(set(keys)), "hosts": [(h, c.nodes[h]["ip"]) for h in world.live("host")]}))
        os.rename(targets + "~", targets)

    seen = {}

    def some_op(dice):
        tenant = dice.choice(["blue", "blue", "red", "red", "tiny"])
        size = ipaddress.ip_network(CIDRS[tenant]).num_addresses
        op, roll = dict(tenant=tenant, vm=f"v{int(dice.random() ** 2.5 * size * 0.8)}"), dice.random()
        known = seen.get((tenant, op["vm"]))
        host = known["home"] if known and dice.random() < 0.3 else dice.choice(world.live("host"))
        if not known and roll < 0.9 or roll < 0.05:
            return dict(op, op="start", host=host, **({"address": f"10.0.0.{dice.randrange(1, size - 1)}"} if dice.random() < 0.3 else {}))
        return dict(op, **(dict(op="move", host=host) if dice.random() < 0.65 else dict(op="stop")), **({"if_match": known["seq"]} if known and dice.random() < 0.3 else {}))

    def writer(dice):
        while running:
            ops = [some_op(dice) for _ in range(dice.choice([1] * 8 + [2, 6]))]
            for op, r in zip(ops, write(dice, ops) or []):
                name = op["tenant"], op["vm"]
                if r["status"] < 300 and op["op"] != "stop":
                    seen[name] = {"home": op["host"], **seen.get(name, {}), "seq": r["vm"]["seq"]}
                elif r["status"] < 300 or r["problem"].get("code") == "no_vm":
                    seen.pop(name, None)
                elif r["problem"].get("code") == "exists":
                    seen.setdefault(name, {"home": op["host"], "seq": 1})
            time.sleep(dice.expovariate(1) * (0.03 if int(now() / 4) % 3 == 0 else 0.8))

    def reader(dice):
        while running:
            tenant = dice.choice(list(CIDRS))
            path = dice.choice(["vms", f"vms/v{dice.randrange(4)}", f"addresses/10.0.0.{dice.randrange(1, 7)}/history?limit=3"])
            log.append(dict(read=ask(dice.choice(world.live("control")), "GET", f"/v1/tenants/{tenant}/{path}", timeout=dice.choice([0.3, 6])), tenant=tenant))
            time.sleep(0.02)

    def join(name, ip=None):
        node = c.plan(name, ip)
        world.gone.add(name)
        while not (invitation := c.perch("invite", node["role"]).stdout.strip()):
            time.sleep(0.3)
        while c.perch("join", invitation, "--name", name, "--address", node["ip"], "--node-dir", node["node_dir"]).returncode:
            time.sleep(0.3)
        if node["role"] == "host":
            host_ids[name] = api.ok("GET", f"/v1/hosts/{name}")["id"]
        c.restart(name)
        world.started[name] = now()
        world.gone.discard(name), world.note(f"{name} has joined at {node['ip']}"), aim()

    def retire(name):
        while True:
            with world.lock:
                if name not in world.down:
                    world.gone.add(name), world.note(f"{name} is retired"), aim(), c.lose(name)
                    return
            time.sleep(0.1)

    def operator(dice):
        names = itertools.count(20)
        while time.sleep(dice.uniform(2, 9)) or running:
            if dice.random() < 0.3:
                name = dice.choice(["red", "tiny"])
                ops = [dict(op="stop", tenant=name, vm=f"v{i}") for i in range(14)] + [dict(op="delete_tenant", tenant=name)]
                if write(dice, ops, 90)[-1]["status"] < 300:
                    tenants.append(write(dice, [dict(op="put_tenant", tenant=name, cidr=CIDRS[name])], 90)[0]["tenant"]), aim()
                continue
            host = dice.choice([h for h in world.live("host") if h in world.down] or world.live("host"))
            others = [h for h in world.live("host") if h != host and h not in world.down]
            ops = [dict(tenant=t, vm=vm["name"], **dice.choice([dict(op="stop"), dict(op="move", host=dice.choice(others))])) for t in CIDRS for vm in api.all(f"/v1/tenants/{t}/vms") if vm["host"] == host]
            with world.lock:
                world.gone.add(host), world.note(f"{host} is to be removed")
            if write(dice, ops + [dict(op="delete_host", host=host)], 90)[-1]["status"] < 300:
                retire(host), join(f"host-{next(names)}", c.nodes[host]["ip"] if dice.random() < 0.5 else None)
            else:
                world.gone.discard(host), world.note(f"{host} stays")

    def members(dice):
        names = itertools.count(10)
        while time.sleep(dice.uniform(3, 10)) or running:
            role = dice.choice(["control", "reflector"])
            old, new = dice.choice(world.live(role)), f"{role}-{next(names)}"
            join(new)
            while {m["name"]: m["state"] for m in api.ok("GET", "/v1/members")["items"]}.get(new) != "full":
                time.sleep(0.2)
            with world.lock:
                while old in world.down:
                    world.lock.release(), time.sleep(0.1), world.lock.acquire()
                world.down[old] = "leaving"
                world.note(f"{old} is to be removed")
            while api.sure("DELETE", f"/v1/members/{old}").status != 200:
                time.sleep(0.3)
            with world.lock:
                del world.down[old]
                retire(old)

    def filler(dice):
        while running:
            ops = [dict(op="set_host_limit", max_vms=1000, key=secrets.token_hex(125)) for _ in range(200)]
            api.on(dice.choice(world.live("control")), "POST", "/v1/batch", {"ops": ops}, timeout=0.5), time.sleep(0.05)

    streamed = []

    def watcher(dice):
        while running:
            with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
                stream = Stream(api, dice.choice(world.live("control")), f"?after={streamed[-1]['seq'] if streamed else 0}")
                time.sleep(dice.uniform(0.3, 3)), stream.close()
                if stream.status == 200:
                    stream.join(), streamed.extend(stream.changes)
                judge("D31 stream opens", stream.status in (200, 503), now(), lambda: stream.problem)

    if "high" in WORDS:
        api.ok("PUT", "/v1/hosts/far", {"id": 131000, "address": "127.1.1.1:4790"}), api.ok("DELETE", "/v1/hosts/far")
        c.add("host-11")
        c.settle(), world.note("host-11 has a high id")
    host_ids.update({h: c.nodes[h]["id"] for h in c.hosts})
    tenants += [api.tenant(name, cidr) for name, cidr in CIDRS.items()]
    time.sleep(4), aim()
    probing = multiprocessing.get_context("fork").Process(target=prober, args=(targets, f"{c.dir}/probes", bytes.fromhex(c.spec["probe_key"])), daemon=True)
    probing.start()
    first, began = api.ok("GET", "/v1/status")["seq"], now()
    jobs = [writer] * 8 + [reader] * 3 + [operator, watcher] + [members] * ("members" in WORDS) + [filler] * ("fat" in WORDS)
    threads = [threading.Thread(target=job, args=(random.Random(SEED * 100 + i),), daemon=True, name=job.__name__) for i, job in enumerate(jobs)]
    [t.start() for t in threads]
    dice, faults = random.Random(SEED), []
    for n in itertools.count(1):
        time.sleep(dice.choice([0.05, 0.4, 1, 2, 3.5, 5]) / (3 if "wild" in WORDS else 1))
        if now() > began + SECONDS:
            break
        if "calm" not in WORDS and sum(t.is_alive() for t in faults) < (1 if "mild" in WORDS else 6 if "wild" in WORDS else 3):
            seconds = min(dice.choice([0.1, 0.8, 1.7, 2.4, 3.2, 5, 8, 8, 14, 14]), began + SECONDS - now())
            faults.append(threading.Thread(target=world.fault, args=(n, random.Random(SEED * 1000 + n), seconds), daemon=True)), faults[-1].start()
    [t.join() for t in faults], time.sleep(4), running.clear(), [t.join(30) for t in threads], time.sleep(6)
    judge("D14 all work ends", not any(t.is_alive() for t in threads), now(), lambda: [t.name for t in threads if t.is_alive()])
    aim(False), probing.join()
    for name in set(c.nodes) - world.gone:
        judge("D14 no node ends", c.nodes[name]["process"].poll() is None, now(), lambda: name + c.log(name)[-400:])
    for name in c.nodes:
        text = c.log(name) if os.path.exists(f"{c.dir}/{name}.log") else ""
        for word in ("panic", "table differs", "broke the protocol", "halt", "left a gap"):
            judge(f"D14 no log says {word}", word not in text, now(), lambda: name + " " + next(line for line in text.splitlines() if word in line))
    health = api.ok("GET", "/v1/health")
    judge("D61 healthy at the end", health["verdict"] == "healthy", now(), lambda: health["problems"])
    histories = [Stream(api, s, "?after=0") for s in world.live("control")]
    time.sleep(1.5), [s.close() for s in histories]
    history = max((s.changes for s in histories), key=len)
    for s in histories:
        judge("D1 servers have one history", s.changes and s.changes == history[:len(s.changes)] and all(r["op"] == "release" for r in history[len(s.changes):]), now(), lambda: s.problem)
    judge("D31 no gap or repeat", streamed == history[:len(streamed)], now(), lambda: next((a, b) for a, b in zip(streamed, history + [None]) if a != b))
    return dict(log=log, history=history, probes=pickle.loads(pathlib.Path(f"{c.dir}/probes").read_bytes()), states=world.states, story=world.story, tenants=tenants, ids=host_ids, began=began, first=first)


def verdict(log, history, probes, states, tenants, ids, first, **_):
    truth, by_seq, names = Truth(states), {r["seq"]: r for r in history}, {v: k for k, v in ids.items()}
    judge("D31 seqs have no gap", list(by_seq) == list(range(1, len(history) + 1)), 0, lambda: "")
    made, vms, hosts, live, versions, past = collections.defaultdict(list), {}, set(), {}, [({}, set(), {})], collections.defaultdict(list)
    for t in tenants:
        made[t["name"]].append(t["id"])
    for r in history:
        r["t"], name = datetime.datetime.fromisoformat(r["at"]).timestamp(), (r.get("tenant"), r.get("vm"))
        if r["op"] == "put_tenant":
            live[r["tenant"]] = made[r["tenant"]].pop(0) if made[r["tenant"]] else 0
        elif r["op"] == "delete_tenant":
            del live[r["tenant"]]
        elif r["op"] in ("put_host", "delete_host"):
            hosts ^= {r["host"]}
        elif r["op"] != "release":
            old = vms.pop(name, None)
            judge("D1 history is legal", (r["op"] == "start") == (not old) and (not old or (old["host"], old["address"], old["port"]) == (r["from"], r["address"], r["port"])), r["t"], lambda: r)
            judge("D1 no shared address", not any(t == r["tenant"] and v["address"] == r["address"] for (t, _), v in vms.items()), r["t"], lambda: r)
            if r["op"] != "stop":
                vms[name] = r
            past[live[r["tenant"]], r["address"]].append(r)
        versions.append((dict(vms), set(hosts), dict(live)))

    acks, asked, owner, doubtful, waited = [], [], {}, collections.Counter(), {}
    for w in (w for w in log if "ops" in w):
        for i, op in enumerate(w["ops"]):
            got = [(t, t["results"][i]["vm"]) for t in w["tries"] if "results" in t and t["results"][i]["status"] < 300 and "vm" in op]
            for t, vm in got:
                r = by_seq.get(vm["seq"], {})
                judge("B1 D1 what is acknowledged is saved", all(r.get(k) == v for k, v in op.items() if k != "if_match") and r["address"] == vm["address"], t["t1"], lambda: (op, vm, r))
                judge("D24 a repeat gets the same answer", vm == got[0][1] and owner.setdefault(vm["seq"], (id(w), i)) == (id(w), i), t["t1"], lambda: (op, got))
                acks.append((t["t1"], vm["seq"])), asked.append((w["tries"][0]["t0"], vm["seq"]))
                if "wait" in t["path"] and t["results"][i]["status"] == 200:
                    waited[vm["seq"]] = min(waited.get(vm["seq"], 1e18), t["t1"])
                if "if_match" in op:
                    judge("D25 If-Match", versions[vm["seq"] - 1][0][op["tenant"], op["vm"]]["seq"] == op["if_match"], t["t1"], lambda: (op, vm))
            if not got and any(t["status"] in UNKNOWN for t in w["tries"]):
                doubtful[op["op"], op.get("tenant"), op.get("vm"), op.get("host")] += 1
        if saved := [r["vm"]["seq"] for r in w["tries"][-1].get("results", []) if r.get("vm")] if w["tries"] else []:
            judge("D26 a batch is in order", saved == sorted(saved), w["tries"][-1]["t1"], lambda: w)
    for r in history[first:]:
        if r["op"] in ("start", "move", "stop") and r["seq"] not in owner:
            doubtful[what := (r["op"], r["tenant"], r["vm"], r.get("host"))] -= 1
            judge("D1 nothing refused or repeated happens", doubtful[what] >= 0, r["t"], lambda: r)
        checked["D1 nothing refused or repeated happens"] += r["seq"] in owner
    acks.sort(), asked.sort()
    known = list(itertools.accumulate((s for _, s in acks), max))
    later = list(itertools.accumulate((s for _, s in reversed(asked)), min))[::-1]
    least = lambda t: known[i - 1] if (i := bisect.bisect_left(acks, (t,))) else first
    most = lambda t: later[i] - 1 if (i := bisect.bisect_right(asked, (t,))) < len(asked) else len(history)
    for t, seq in asked:
        judge("D1 order of real time", seq > least(t), t, lambda: seq)

    def available(t):
        span, body = truth.span(t["t0"] - 3, t["t1"]), t["body"] if isinstance(t["body"], dict) else {}
        fresh = any(t["t0"] - at < 12 for n, at in span[-1]["started"].items() if not n.startswith("host")) or any(k == "loop" for f in truth.span(t["t0"] - 12, t["t1"]) for k in f["down"].values())
        brief = t["status"] == 0 and t["patience"] <= t["t1"] - t["t0"] < 5  # the client gave up
        if all(t["via"] not in f["down"] and t["via"] in f["nodes"] for f in truth.span(t["t0"], t["t1"] + 0.1)):
            judge("D3 an answer in 5 s", t["t1"] - t["t0"] < 5, t["t0"], lambda: t)
        if all(t["via"] in f["owed" if fresh else "most"] for f in span) and not brief and t["via"] in truth.span(t["t1"] + 0.3, t["t1"] + 0.3)[0]["nodes"]:
            judge("D3 D13 available", t["status"] not in (0, 408, 429, 503, 504), t["t0"], lambda: (t["via"], t["method"], t["status"], round(t["t1"] - t["t0"], 2), body.get("detail")))
        if t["method"] != "GET" and all(t["via"] in f["alone"] for f in truth.span(t["t0"] - 0.05, t["t1"])):
            judge("B2 D2 no majority, no write", t["status"] // 100 != 2, t["t0"], lambda: t)
        return all(t["via"] in f["most"] for f in span)

    place = lambda vm: vm and (vm["address"], vm["host"], vm["seq"], vm["port"])
    for w in log:
        for t in w.get("tries", []):
            owed = available(t)
            for op, r in zip(w["ops"], t.get("results", [])):
                if r["status"] < 300 or "vm" not in op:
                    continue
                code, name = r["problem"].get("code"), (op["tenant"], op["vm"])
                if code == "host_down":
                    if owed and t is w["tries"][0]:
                        judge("D3 D25 a connected host is not called down", not truth.connected(op["host"], t["t0"], t["t1"]), t["t0"], lambda: (t["via"], op))
                    continue
                fits = lambda vms, hosts, live: {"no_tenant": op["tenant"] not in live, "no_host": op.get("host") not in hosts, "no_vm": name not in vms, "exists": name in vms,
                        "seq_mismatch": name in vms and vms[name]["seq"] != op.get("if_match"), "address_taken": any(k[0] == name[0] and v["address"] == op.get("address") for k, v in vms.items()),
                        "full": sum(k[0] == name[0] for k in vms) == ipaddress.ip_network(CIDRS[name[0]]).num_addresses - 2}.get(code)
                judge("D1 D25 D27 a refusal is true", any(fits(*v) for v in versions[least(w["tries"][0]["t0"] if len(w["ops"]) > 1 else t["t0"]):most(t["t1"]) + 1]), t["t0"], lambda: (op, r))
        if t := w.get("read"):
            available(t)
            lo, hi, tenant, what = least(t["t0"]), most(t["t1"]), w["tenant"], t["path"].split("/")[4:]
            if t["status"] == 200 and what == ["vms"]:
                listed = [(v["name"], place(v)) for v in t["body"]["items"]]
                judge("D29 D30 a list is linearizable", any(listed == sorted((k[1], place(v)) for k, v in vms.items() if k[0] == tenant) for vms, _, _ in versions[lo:hi + 1]), t["t0"], lambda: t)
            elif t["status"] in (200, 404) and what[0] == "vms" and what[1:]:
                judge("D29 a read is linearizable", any(place(vms.get((tenant, what[1]))) == place(t["status"] == 200 and t["body"] or None) for vms, _, _ in versions[lo:hi + 1]), t["t0"], lambda: t)
            elif t["status"] == 200:
                told, after = [r["seq"] for r in t["body"]["records"] if r["op"] != "release"], t["body"].get("after", 0)
                judge("D29 a history misses nothing", any(told == [r["seq"] for r in past[versions[v][2].get(tenant), what[1]] if after < r["seq"] <= v] for v in range(lo, hi + 1)), t["t0"], lambda: t)

    acked = [1e18] * (len(history) + 2)
    for t, seq in acks:
        acked[seq] = min(acked[seq], t)
    for seq in range(len(history), 0, -1):
        acked[seq] = min(acked[seq], acked[seq + 1])
    floor, lost = collections.Counter(), collections.Counter()
    for t0, t1, source, tenant, address, path in probes:
        path = sorted(Report(*r) for r in path)
        changes, key = past[tenant, address], (source, tenant, address)
        show = lambda: (source, tenant, address, [tuple(r) for r in path], [(r["seq"], r["op"], r.get("host"), round(acked[r["seq"]] - t0, 2)) for r in changes if r["t"] <= t1][-3:])
        if path and path[0].host != ids[source] and not path[0].hop:
            continue  # another agent has that address now
        if path:
            judge("B5 D7 isolated", all(r.tenant == tenant and (r.action != DELIVERED or any(x["seq"] == r.seq and ids.get(x.get("host")) == r.host for x in changes)) for r in path), t0, show)
            judge("B6 D8 loop-free", len({r.host for r in path}) == len(path) <= 3, t0, show)
        hi = bisect.bisect_right(changes, t1, key=lambda r: r["t"])
        if path and not path[0].hop and path[0].action in (FORWARDED, DELIVERED):
            r, to = path[0], names.get(path[0].next if path[0].action == FORWARDED else path[0].host)
            fit = lambda i: (changes[i - 1]["seq"] == r.seq if r.seq else changes[i - 1]["op"] == "stop" or changes[i - 1]["host"] == to) if i else not r.seq
            step = next((i for i in range(floor[key], hi + 1) if fit(i)), None)
            judge("B4 D6 no-revert", step is not None, t0, lambda: (show(), "had", floor[key] and changes[floor[key] - 1]["seq"]))
            floor[key] = floor[key] if step is None else step
        if not truth.connected(source, t0, t1 + 0.05):
            continue
        if path and path[0].action == FORWARDED and (to := names.get(path[0].next)):
            span = truth.span(t0 - 10, t1)
            if any(f["down"].get(to) in ("kill", "pause", "term") for f in span[-1:]) and all(f["informed"] for f in span):
                judge("B7 D9 withdrawn", not all(f["down"].get(to) in ("kill", "pause", "term") for f in span), t0, show)
        lo = bisect.bisect_right(changes, t0 - 3, key=lambda r: acked[r["seq"]])
        rule, last = "B3 B9 B10 B11 D4 D11 converged", path[-1] if path else None
        if lo < hi and waited.get(changes[hi - 1]["seq"], 1e18) < t0 and truth.connected(source, changes[hi - 1]["t"], t1):
            lo, rule = hi, "D12 wait=converged"
        if not lo:
            continue
        vm, span = changes[lo - 1], truth.span(t0 - 3, t1 + 0.05)
        if lo < hi or vm["op"] == "stop":
            if last and last.action == DELIVERED or lo == hi:
                judge(rule + ": nothing old", not last or last.action != DELIVERED or last.seq >= vm["seq"], t0, show)
        elif any(frozenset((source, vm["host"])) in f["cuts"] for f in span):
            pass
        elif truth.connected(vm["host"], min(t0, vm["t"]) if "D12" in rule else t0, t1 + 0.05) and truth.connected(vm["host"], t0, t1 + 0.05):
            judge(rule, last and len(path) <= 2 and (last.action, last.seq) == (DELIVERED, vm["seq"]), t0, show)
        elif vm["host"] not in span[-1]["connected"] and all(vm["host"] in f["open"] and vm["host"] in f["nodes"] for f in truth.span(vm["t"] - 3, t1 + 0.05)) and truth.connected(vm["host"], vm["t"], vm["t"] + 3):
            judge("headless", last and (last.action, last.seq) == (DELIVERED, vm["seq"]), t0, show)


with Cluster(10, controls=5 if "five" in WORDS else 3, control_flags=["--share-bits", "3", "--release-after", "2s"]) as cluster:
    taken = record(cluster)
if "damage" in WORDS:
    def probes(change):
        return lambda t: t.update(probes=[change(p, t) for p in t["probes"]])

    def frozen(p, t, first={}):
        return p[:5] + [first.setdefault(tuple(p[2:5]), p[5]) if p[0] > t["began"] + 3 else p[5]]

    def back(p, t, first={}):
        return p[:5] + [first.setdefault(tuple(p[2:5]), p[5]) if p[0] > t["began"] + 3 and int(p[0]) % 5 in (0, 4) else p[5]]

    def refused(t):
        attempt = next(w for w in t["log"][200:] if len(w.get("ops", [])) == 1 == len(w["tries"]) and w["tries"][0]["status"] == 200)["tries"][0]
        attempt["status"] = 503
        del attempt["results"]

    def stale(t):
        reads = [w["read"] for w in t["log"] if "read" in w and w["read"]["path"].endswith("blue/vms") and w["read"]["status"] == 200]
        reads[-1]["body"] = reads[0]["body"]

    def lost(t):
        next(r for r in reversed(t["history"]) if r["op"] == "move")["host"] = "host-0"

    for name, damage in dict(frozen=probes(frozen), back=probes(back), crossed=probes(lambda p, _: p[:5] + [[r[:4] + (99,) + r[5:] for r in p[5]]]),
                             looped=probes(lambda p, _: p[:5] + [p[5] * 2]), refused=refused, stale=stale, lost=lost).items():
        damage(copy := pickle.loads(pickle.dumps(taken))), verdict(**copy)
        print("damage", name, "is caught by", sorted(broken))
        need(broken, f"the judge missed {name}"), broken.clear(), checked.clear()
verdict(**taken)
if broken:
    lines = [(at, what) for at, what in taken["story"]]
    for rule, cases in broken.items():
        cases.sort(key=lambda case: case[0])
        for i, (at, why) in enumerate(cases):
            if i == 0 or at - cases[i - 1][0] > 1 or i + 1 == len(cases) or cases[i + 1][0] - at > 1:
                lines.append((at, f"!! {rule} ({i + 1} of {len(cases)}): {str(why)[:500]}"))
    for at, what in sorted(lines, key=lambda line: line[0]):
        print(f"{at - taken['began']:7.2f} {what}".replace("'", "").replace("reflector-", "R").replace("control-", "C").replace("host-", "h"))
    print("began at", datetime.datetime.fromtimestamp(taken["began"]).time(), taken["ids"])
print("CHECKED", json.dumps(checked))
print(f"seed {SEED} {sorted(WORDS)}: {len(taken['history'])} changes, {len(taken['probes'])} probes;", {rule: len(cases) for rule, cases in broken.items()} or "no promise was seen broken")
sys.exit(bool(broken))
