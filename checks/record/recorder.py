"""Runs a lab under uneven load of every kind of request, and random faults. Records what clients send and get, and what probes see.

    recorder.py OUT [--seed N] [--controls 3] [--pods 0] [--hosts 16] [--seconds 90] [--faults all|store|routing|web|none]
"""
import argparse, concurrent.futures as futures, heapq, itertools, multiprocessing, random, sys
from rig import *

STABLE = {"big": "10.0.0.0/16", "twin": "10.0.0.0/16", "small": "10.0.0.0/24", "tiny": "10.0.0.0/29"}
NAMES = {"big": 60, "twin": 14, "small": 14, "tiny": 9}
CIDR6 = "fd12:3456:789a:1::/64"
PREFIXES = {"p0": "100.64.0.0/10", "p1": "100.64.1.0/24", "p2": "100.64.1.128/25", "p3": "2001:db8:45::/48"}
INSIDE = {"p0": "100.65.0.9", "p1": "100.64.1.9", "p2": "100.64.1.200", "p3": "2001:db8:45::9"}
UNSETTLED = (-1, 0, 408, 429, 503, 504)
PROBER = ("127.0.0.1", 17791)


def secret(name):
    return hashlib.sha256(name.encode()).hexdigest()[:32]


def grant(name, role, **more):
    return {"role": role, "sha256": hashlib.sha256(secret(name).encode()).hexdigest(), **more}


class Log:
    def __init__(self, name):
        self.file, self.lock = open(f"{args.out}/{name}.jsonl", "w"), threading.Lock()

    def __call__(self, **line):
        text = json.dumps(line) + "\n"
        with self.lock:
            self.file.write(text), self.file.flush()


def as_request(op):
    t, verb = "/v1/tenants/" + op.get("tenant", ""), op["op"]
    vm, host = f"{t}/vms/{op.get('vm')}", f"/v1/hosts/{op.get('host')}"
    only = lambda *fields: {f: op[f] for f in fields if f in op}
    return {
        "put_tenant": ("PUT", t, only("cidr", "cidr6")), "delete_tenant": ("DELETE", t, None),
        "put_host": ("PUT", host, only("id", "address", "pod")), "delete_host": ("DELETE", host, None),
        "drain": ("POST", host + "/drain", None), "undrain": ("POST", host + "/undrain", None),
        "set_pod": ("PUT", host + "/pod", only("pod")) if "pod" in op else ("DELETE", host + "/pod", None),
        "start": ("POST", t + "/vms", {"name": op.get("vm"), **only("host", "address", "mac", "port", "groups", "untracked")}),
        "move": ("POST", vm + "/move", only("host")), "park": ("POST", vm + "/park", None), "stop": ("DELETE", vm, None),
        "set_groups": ("PUT", vm + "/groups", only("groups", "untracked")) if op.get("groups") else ("DELETE", vm + "/groups", None),
        "put_prefix": ("PUT", f"{t}/prefixes/{op.get('name')}", only("cidr", "via", "standby")), "delete_prefix": ("DELETE", f"{t}/prefixes/{op.get('name')}", None),
        "put_group": ("PUT", f"{t}/groups/{op.get('name')}", only("rules")), "delete_group": ("DELETE", f"{t}/groups/{op.get('name')}", None),
        "put_dhcp": ("PUT", t + "/dhcp", only("dns")), "delete_dhcp": ("DELETE", t + "/dhcp", None),
        "set_quota": ("PUT", t + "/quota", only("max_vms")), "delete_quota": ("DELETE", t + "/quota", None),
        "set_host_limit": ("PUT", "/v1/limits/host", only("max_vms")),
    }[verb]


class Load:
    """Each worker has a token of its own, so the stream of changes says whose write each change is."""

    def __init__(self, name):
        self.log, self.api, self.pool, self.numbers = Log(name), Client(rig.spec), futures.ThreadPoolExecutor(400), itertools.count()
        self.known, self.done, self.doubts, self.ports = {}, [], [], {}
        self.udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

    def attempt(self, r, via):
        headers = {"Idempotency-Key": r["id"]} if r["key"] else {}
        if r["how"] == "single":
            method, path, body = as_request(r["ops"][0])
            if "if_match" in r["ops"][0]:
                headers["If-Match"] = f'"{r["ops"][0]["if_match"]}"'
        else:
            method, path, body = "POST", "/v1/batch", {"ops": r["ops"], "atomic": r["how"] == "atomic"}
        began = now()
        status, answer = self.api.ask(via, method, path + "?wait=converged" * r["wait"], body, secret(r["by"]), headers, timeout=r["timeout"])
        self.log(kind="attempt", id=r["id"], via=via, t0=began, t1=now(), status=status, body=answer)
        if status in (200, 202):
            for op, result in zip(r["ops"], answer["results"] if r["how"] != "single" else [{"status": status, "one": answer}]):
                self.learn(op, result["status"], next(v for k, v in result.items() if k != "status"), r["wait"])
        elif r["how"] == "single" and answer:
            self.learn(r["ops"][0], status, answer, False)
        return status, answer

    def learn(self, op, status, doc, waited):
        key = (op.get("tenant"), op.get("vm") or op.get("name"))
        if op["op"] == "put_tenant" and status < 300:
            self.udp.sendto(json.dumps(["tenant", doc["name"], doc["id"]]).encode(), PROBER)
        if not key[1]:
            return
        if status < 300 and op["op"] not in ("stop", "delete_prefix", "delete_group"):
            self.known[key] = doc["seq"]
        elif status < 300 or doc.get("code") == "no_vm" and "vm" in op:
            self.known.pop(key, None)
            self.ports[key[0]] = doc.get("port")
        elif doc.get("code") == "exists":
            self.known.setdefault(key, 1)
        if status == 200 and waited and "group" not in op["op"][-5:]:
            self.udp.sendto(json.dumps(["now", key[0], doc.get("address") or INSIDE[key[1]]]).encode(), PROBER)

    def write(self, by, dice, ops, how="single", key=True, wait=False, firm=False):
        r = {"id": f"{by}-{next(self.numbers)}", "by": by, "ops": ops, "how": how, "key": key, "wait": wait, "timeout": dice.choice([7] * 12 + [0.004, 0.05]) if not firm else 7}
        self.log(kind="write", **r)
        running, doubt, patience = set(), False, dice.choice([0.003, 0.05, 0.2, 0.2, 0.5, 1, 1]) if not wait else 1
        while not stop.is_set() or firm and not over.is_set():
            running.add(self.pool.submit(self.attempt, r, dice.choice(self.api.servers)))
            ended, running = futures.wait(running, patience if key else 0.5, futures.FIRST_COMPLETED)
            answers, patience = [f.result() for f in ended], min(1, patience * 4)
            doubt |= any(status in (0, 504) for status, _ in answers)
            for status, answer in answers:
                if status not in UNSETTLED:
                    if key and not firm:
                        (self.doubts if (doubt or running) and (status > 299 or how == "atomic") else self.done).append(r)
                    return status, answer
            if not key or not firm and (dice.random() < 0.15 or wait and not answers):
                break
            r["timeout"] = 7
            answers and time.sleep(0.04)
        if key and (doubt or running):
            self.doubts.append(r)
        return 0, None

    def read(self, dice, path, by=None, via=None):
        via, began = via or dice.choice(self.api.servers), now()
        status, answer = self.api.ask(via, "GET", path, token=by and secret(by))
        answer = {} if path == "/v1/backup" and status == 200 else answer
        self.log(kind="read", path=path, by=by, via=via, t0=began, t1=now(), status=status, body=answer)
        return status, answer

    def op(self, dice, tenant=None, admin=True):
        tenant = tenant or dice.choices(list(STABLE), [5, 2, 2, 1])[0]
        any_vm = lambda: f"v{int(NAMES.get(tenant, 5) * dice.random() ** 2.5)}"
        host = dice.choice(rig.hosts) if dice.random() < 0.8 else rig.hosts[-1]
        groups = lambda: {"groups": dice.sample(["g0", "g1", "g2", "g3"], dice.randint(1, 3)), **({"untracked": True} if dice.random() < 0.3 else {})}
        vm, x = any_vm(), dice.random()
        if x < 0.03:
            name = dice.choice(list(PREFIXES))
            members = list({v for v in (f"v{dice.randrange(NAMES.get(tenant, 5))}" for _ in range(dice.randint(0, 6))) if (tenant, v) in self.known})
            split = dice.choice([len(members), dice.randint(0, len(members))])
            op = {"op": "put_prefix", "name": name, "cidr": PREFIXES[name], "via": members[:split], "standby": members[split:]} if dice.random() < 0.8 else {"op": "delete_prefix", "name": name}
        elif x < 0.06:
            rules = [{"direction": dice.choice(["in", "out"]), "protocol": "tcp", "ports": str(dice.randint(1, 60000)), **({"group": f"g{dice.randrange(4)}"} if dice.random() < 0.1 else {})}
                     for _ in range(dice.choice([0, 1, 1, 2, 40]))]
            op = {"op": "put_group", "name": f"g{dice.randrange(5)}", "rules": rules} if dice.random() < 0.8 else {"op": "delete_group", "name": f"g{dice.randrange(5)}"}
        elif x < 0.075:
            op = {"op": "put_dhcp", "dns": [f"9.{dice.randrange(256)}.{dice.randrange(256)}.{i}" for i in range(dice.randint(1, 3))]} if dice.random() < 0.8 else {"op": "delete_dhcp"}
        elif ((tenant, vm) in self.known) == (dice.random() < 0.05):
            op = {"op": "start", "vm": vm, "host": host, **(groups() if dice.random() < 0.3 else {})}
            if dice.random() < 0.25:
                op["address"] = f"10.0.0.{dice.randint(1, 6 if tenant == 'tiny' else 40)}"
            if dice.random() < 0.1:
                op["mac"] = "52:54:00:00:00:%02x" % dice.randrange(256)
            if admin and dice.random() < 0.1 and (port := self.ports.get(tenant if dice.random() < 0.8 else "big")):
                op["port"] = port
        else:
            op = dice.choices([{"op": "move", "host": host}, {"op": "stop"}, {"op": "park"}, {"op": "set_groups", **groups()}, {"op": "set_groups", "groups": []}], [8, 5, 2, 2, 1])[0]
            op["vm"] = vm
        if op["op"] != "start" and dice.random() < 0.25 and (seq := self.known.get((tenant, op.get("vm") or op.get("name")))):
            op["if_match"] = seq
        return {**op, "tenant": tenant}

    def writer(self, by, dice, tenant=None):
        while not stop.is_set():
            how = dice.choices(["single", "batch", "atomic"], [14, 1, 2])[0]
            ops = [self.op(dice, tenant, not tenant) for _ in range({"single": 1, "batch": dice.choice([1, 2, 5, 5, 5, 30]), "atomic": dice.randint(2, 4)}[how])]
            self.write(by, dice, ops, how, key=dice.random() < 0.85, wait=dice.random() < 0.12)
            if "vm" in ops[0] and dice.random() < 0.4:
                self.pool.submit(self.read, dice, f"/v1/tenants/{ops[0]['tenant']}/vms/{ops[0]['vm']}", by)
            time.sleep(dice.expovariate(args.rate * (4 if now() % 11 < 1 else 0.15 if now() % 11 > 7 else 1)))

    def slow_writer(self, by, dice):
        """Its VMs rest for long between changes, often at home, so their deadlines can be judged."""
        homes = {}
        while not stop.is_set():
            vm, host = f"s{dice.randrange(150)}", dice.choice(rig.hosts)
            for _ in range(dice.choice([1, 1, 2, 3])):
                if ("slow", vm) not in self.known:
                    op, homes[vm] = {"op": "start", "host": host}, host
                else:
                    op = dice.choice([{"op": "move", "host": dice.choice(rig.hosts)}, {"op": "move", "host": homes.get(vm, host)}, {"op": "stop"}, {"op": "park"}, {"op": "set_groups", "groups": dice.sample(["g0", "g1", "g2"], dice.randint(0, 2))}])
                self.write(by, dice, [{**op, "tenant": "slow", "vm": vm}], wait=dice.random() < 0.2)
            if dice.random() < 0.04:
                name, members = dice.choice(list(PREFIXES)), [v for v in {f"s{dice.randrange(150)}" for _ in range(4)} if ("slow", v) in self.known]
                self.write(by, dice, [{"op": "put_prefix", "tenant": "slow", "name": name, "cidr": PREFIXES[name], "via": members[1:], "standby": members[:1]}], wait=dice.random() < 0.5)
            time.sleep(dice.expovariate(6))

    def bulk(self, by, dice):
        """Large batches, which go in slices and in parts, and make the servers compact their logs."""
        while not stop.wait(dice.uniform(0.5, 5) / args.bulk):
            atomic = dice.random() < 0.4
            hosts = rig.hosts[:3] if atomic else rig.hosts
            ops = [{"op": "move", "tenant": "bulk", "vm": f"{'b' * 50}{dice.randrange(30)}", "host": dice.choice(hosts)} for _ in range(dice.choice([100, 400, 1000]))]
            self.write(by, dice, ops, "atomic" if atomic else "batch", key=dice.random() < 0.8)

    def filler(self, by, dice):
        """Refused batches that fill the log, so that servers take, load and send snapshots every few seconds."""
        ops = [{"op": "stop", "tenant": f"none{i}", "vm": "x" * 63, "key": f"{i:0255}"} for i in range(100)]
        ops += [{"op": "put_group", "tenant": "none", "name": "g", "rules": [{"direction": d, "group": "g" * 63} for d in ("in", "out") for _ in range(500)]}] * 8
        while not stop.wait(0.5):
            self.api.ask(dice.choice(self.api.servers), "POST", "/v1/batch", {"atomic": True, "ops": ops}, timeout=1)

    def hosts_own(self, by, dice):
        while not stop.wait(dice.expovariate(4)):
            op = dice.choice([{"op": "move", "host": rig.hosts[0]}, {"op": "start", "host": rig.hosts[0]}, {"op": "park"}, {"op": "park"}, {"op": "stop"}])
            self.write(by, dice, [{**op, "tenant": "big", "vm": f"v{dice.randrange(6)}"}])

    def tenants(self, by, dice):
        """Makes a tenant, fills it, gives it IPv6, empties it and deletes it, again and again."""
        for life in itertools.count():
            if stop.is_set():
                return
            put = {"op": "put_tenant", "tenant": by, "cidr": dice.choice(["10.0.0.0/16", "10.0.0.0/20"])}
            self.write(by, dice, [put, {"op": "put_group", "tenant": by, "name": "g0", "rules": []}], dice.choice(["batch", "atomic"]), firm=True)
            for i in range(dice.randint(2, 25)):
                self.write(by, dice, [{**put, "cidr6": CIDR6} if i == 8 else self.op(dice, by)], firm=True)
                self.pool.submit(self.read, dice, f"/v1/tenants/{by}" + dice.choice(["", "/vms", "/prefixes", "/groups", "/dhcp"]))
                time.sleep(dice.expovariate(8))
            time.sleep(dice.choice([0, 3.3]))
            status, page = self.api.sure("GET", f"/v1/tenants/{by}/vms")
            ops = [{"op": "stop", "tenant": by, "vm": vm["name"]} for vm in (page["items"] if status == 200 else [])]
            self.write(by, dice, ops + [{"op": "delete_tenant", "tenant": by}, {"op": "stop", "tenant": "big", "vm": "none"}], "atomic", firm=True)
            self.write(by, dice, ops + [{"op": "delete_tenant", "tenant": by}], dice.choice(["batch", "atomic"]), firm=True)
            self.read(dice, f"/v1/tenants/{by}")

    def operator(self, by, dice):
        """The only writer of limits, drains, pods and hosts that never run."""
        ghosts = itertools.count(1)
        while not stop.wait(dice.expovariate(2.5)):
            host, tenant, x = dice.choice(rig.hosts[3:]), dice.choice(["twin", "small"]), dice.random()
            if x < 0.2:
                ops, path = [{"op": "set_quota", "tenant": tenant, "max_vms": dice.randint(6, 14)} if dice.random() < 0.7 else {"op": "delete_quota", "tenant": tenant}], f"/v1/tenants/{tenant}/quota"
            elif x < 0.3:
                ops, path = [{"op": "set_host_limit", "max_vms": dice.choice([dice.randint(15, 30), 500, 1000])}], "/v1/limits"
            elif x < 0.45:
                ops, path = [{"op": "drain", "host": host}, {"op": "undrain", "host": host}], f"/v1/hosts/{host}/vms"
            elif x < 0.5 and args.ghosts:
                n = next(ghosts)
                ops, path = [{"op": "put_host", "host": f"ghost-{n}", "id": 500 + n, "address": f"127.0.9.{n % 250 + 1}:4790"}, {"op": "delete_host", "host": f"ghost-{n}"}], f"/v1/hosts/ghost-{n}/vms"
            elif args.pods:
                pod = dice.randint(0, args.pods)
                ops, path = [{"op": "set_pod", "host": dice.choice(rig.hosts[::2]), **({"pod": f"pod-{pod}"} if pod else {})}], "/v1/tenants"
            else:
                continue
            for op in ops:
                self.write(by, dice, [op], firm=True), self.pool.submit(self.read, dice, path), time.sleep(dice.random() * 0.6)

    def tokens(self, by, dice):
        for n in itertools.count():
            if stop.wait(0.4):
                return
            name, began, seen = f"{by}-{n}", now(), []
            made = self.api.sure("PUT", f"/v1/tokens/{name}", dice.choice([grant(name, "admin"), grant(name, "tenant", tenant="big")]), timeout=1)[0]
            self.log(kind="token", name=name, event="made", t0=began, t1=now(), status=made)
            stream = self.pool.submit(lambda name=name, seen=seen: [seen.append(int(e["id"])) for e in itertools.takewhile(lambda _: not over.is_set(), self.api.events(dice.choice(self.api.servers), "", secret(name))) if e.get("event") == "change"])
            use = lambda: futures.wait([self.pool.submit(self.read, dice, "/v1/tenants/big/vms/v1", name, via) for via in self.api.servers], 0.3) and self.write(name, dice, [self.op(dice, "big", False)], key=False)
            use()
            began = now()
            gone = self.api.sure("DELETE", f"/v1/tokens/{name}", timeout=1)[0]
            self.log(kind="token", name=name, event="revoked", t0=began, t1=now(), status=gone)
            use()
            stream.add_done_callback(lambda _, name=name, seen=seen: self.log(kind="token", name=name, event="streamed", last=max(seen, default=0)))

    def reader(self, by, dice):
        def pages(path, limit):
            status, page = self.read(dice, f"{path}?limit={limit}", by)
            while status == 200 and page.get("next"):
                status, page = self.read(dice, f"{path}?limit={limit}&after={page['next']}", by)

        while not stop.wait(dice.expovariate(25)):
            t = "/v1/tenants/" + dice.choice(list(STABLE))
            if dice.random() < 0.3:
                self.pool.submit(pages, dice.choice([t + "/vms", t + "/vms", t + "/prefixes", t + "/groups", "/v1/tenants", f"/v1/hosts/{dice.choice(rig.hosts)}/vms"]), dice.choice([3, 20, 1000, 1000]))
            else:
                self.pool.submit(self.read, dice, dice.choice([f"{t}/vms/v{dice.randrange(4)}", f"{t}/vms/v0", f"{t}/prefixes/p{dice.randrange(4)}", f"{t}/groups/g{dice.randrange(5)}", t + "/dhcp", t + "/quota",
                                                               f"{t}/addresses/10.0.0.{dice.randint(1, 6)}/history?limit={dice.choice([1, 5])}", "/v1/status", "/v1/status", "/v1/hosts", "/v1/fleet"]), by)

    def inspector(self, by, dice):
        """Traces, edges, pods and health."""
        while not stop.wait(dice.expovariate(12)):
            h = dice.choice(rig.hosts)
            self.pool.submit(self.read, dice, dice.choice([f"/v1/trace?tenant=still&address={dice.choice(rig.hosts)}-{dice.randrange(2)}&from={h}", f"/v1/trace?tenant=slow&address=s{dice.randrange(150)}&from={h}", "/v1/edges", "/v1/pods", "/v1/tokens", "/v1/backup"]))

    def heavy(self, by, dice):
        """Large groups that are in use, edited again and again, as behind api-2 and routing-3."""
        while not stop.wait(dice.expovariate(2)):
            self.write(by, dice, [{"op": "put_group", "tenant": "big", "name": "g1", "rules": [{"direction": d, "protocol": "tcp", "ports": str(p)} for d in ("in", "out") for p in dice.sample(range(1, 60000), 200)]}])

    def repeater(self, by, dice):
        while not stop.wait(dice.expovariate(8)):
            if pile := dice.choice([self.done, self.done, self.doubts]):
                r = dice.choice(pile[-dice.choice([5, 100, 100000]):])
                len(r["ops"]) < 200 and self.pool.submit(self.attempt, {**r, "timeout": 7}, dice.choice(self.api.servers))

    def run(self, workers):
        threads = [threading.Thread(target=getattr(self, kind), args=(by, random.Random(f"{args.seed}{by}"), *more)) for by, kind, *more in workers]
        [t.start() for t in threads], [t.join() for t in threads]
        self.pool.shutdown()


def streams():
    """One stream stays with each server. Others, of all tenants or of one, go from server to server."""
    log, api = Log("streams"), Client(rig.spec)

    def follow(name, servers, query="", by=None):
        cursor = 0
        while not over.is_set():
            via, until = random.choice(servers), now() + random.uniform(1, 25)
            for e in api.events(via, f"?after={cursor}{query}", by and secret(by), timeout=20 if len(servers) == 1 else 1.5):
                log(stream=name, via=via, t=now(), after=cursor, **e)
                cursor = int(e.get("id", cursor))
                if over.is_set() or now() > until and len(servers) > 1:
                    break
            time.sleep(0.1)

    plans = [("all@" + s, [s]) for s in api.servers] + [("small@" + s, [s], "&tenant=small") for s in api.servers] + [("all", api.servers), ("c0", api.servers, "&tenant=c0"), ("twin", api.servers, "", "t0")]
    for plan in plans:
        threading.Thread(target=follow, args=plan, daemon=True).start()
    over.wait()
    log.lock.acquire()


def prober(ids):
    """Chases each change, probes it at its deadline, and patrols all addresses that were ever used."""
    api, key, due, targets, seen = Client(rig.spec), bytes.fromhex(rig.spec["probe_key"]), [], [], set()
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20), s.bind(PROBER), s.setblocking(False)
    out, numbers, news = open(args.out + "/probes.txt", "w"), itertools.count(1), []

    def follow():
        cursor = 0
        while True:
            for e in api.events(random.choice(api.servers), f"?after={cursor}", timeout=1.3):
                cursor = int(e.get("id", cursor))
                if e.get("event") == "change" and (c := json.loads(e["data"])).get("tenant") in ids and (c["tenant"] != "bulk" or cursor % 200 == 0):
                    if address := c.get("address") or "prefix" in c["op"] and INSIDE[c["name"]]:
                        news.append((ids[c["tenant"]], address, c["tenant"] in ("slow", "still", "c0", "c1")))
            time.sleep(0.05)

    def send(tenant, address, count):
        flow = random.randrange(6)
        if tenant in (ids["slow"], ids["twin"], ids["still"]) and address.startswith("10.") and random.random() < 0.3:
            address = str(ipaddress.ip_network(CIDR6)[int(ipaddress.ip_address(address))])
        for host in random.sample(rig.hosts, min(count, len(rig.hosts))):
            number = next(numbers) << 16 | flow
            out.write(f"S {number} {now():.5f} {rig.nodes[host]['id']} {tenant} {address}\n")
            with contextlib.suppress(OSError):
                s.sendto(probe_request(key, number, tenant, address), (rig.nodes[host]["ip"], 4791))

    threading.Thread(target=follow, daemon=True).start()
    patrol = now()
    while not over.is_set():
        while news:
            tenant, address, keen = news.pop()
            if (tenant, address) not in seen:
                seen.add((tenant, address)), targets.extend([(tenant, address)] * (8 if address in INSIDE.values() and tenant == ids["slow"] else 1))
            for delay, count in ((0, 6), (0.03, 6), (0.3, 4), (3.02, 16), (7, 4)) if keen else ((0, 2), (3.02, 1)):
                heapq.heappush(due, (now() + delay, tenant, address, count))
        if due and due[0][0] <= now():
            send(*heapq.heappop(due)[1:])
        elif targets and now() > patrol:
            send(*random.choice(targets), 6)
            patrol = now() + 0.006
        else:
            select.select([s], [], [], 0.002)
        with contextlib.suppress(BlockingIOError):
            while True:
                data = s.recv(300)
                if data[:4] == b"PRP1":
                    out.write("R %d %d %d %d %d %d %d" % struct.unpack(">4xQBB2xIIIQ", data[:36]) + f" {now():.5f}\n")
                elif (word := json.loads(data))[0] == "tenant":
                    ids[word[1]] = max(word[2], ids.get(word[1], 0))
                elif word[1] in ids:
                    send(ids[word[1]], word[2], 10)
    out.close()


def faults(dice):
    busy, copies, labels = set(), {}, itertools.count()
    planes, victims = rig.reflectors + rig.edges, rig.hosts[3:]  # three hosts are never hit
    everyone = list(rig.nodes)
    some = lambda names, most: dice.sample(names, dice.randint(1, min(most, len(names))))
    control = lambda: dice.random() < 0.6 and rig.leader() or dice.choice(rig.controls)

    def take(names):
        with rig.lock:
            names = [n for n in dict.fromkeys(names) if n not in busy]
            busy.update(names)
        return names

    def restart(names, seconds, disks=("same",), term=False):
        names = take(names)
        for name in names:
            rig.kill(name, signal.SIGTERM if term else signal.SIGKILL)
        time.sleep(seconds)
        for name in names:
            data, disk = rig.nodes[name]["data_dir"], dice.choice(disks)
            with rig.lock:
                if disk != "same" and name in rig.controls:
                    disk = disk if len(spoilt | {name}) <= len(rig.controls) // 2 else "same"
                    disk != "same" and spoilt.add(name)
            if disk in ("old", "snapshot") and name not in copies:
                disk = "empty"
            if disk == "same" and dice.random() < 0.5 and (name not in copies or dice.random() < 0.3):
                copies[name] = shutil.copytree(data, f"{data}.{next(labels)}")
            elif disk in ("damaged", "foreign"):
                with contextlib.suppress(OSError, ValueError):
                    raw = bytearray(open(rig.nodes[name if disk == "damaged" else dice.choice(rig.hosts)]["data_dir"] + "/table.cache", "rb").read())
                    if disk == "damaged":
                        raw[dice.randrange(len(raw))] ^= 1 << dice.randrange(8)
                        raw = raw[:dice.choice([len(raw), dice.randrange(len(raw))])]
                    open(data + "/table.cache", "wb").write(raw)
                    disk += "+done"
            elif disk != "same":
                aside = f"{data}.{next(labels)}"
                os.rename(data, aside)
                {"empty": lambda: os.mkdir(data, 0o700), "old": lambda: shutil.copytree(copies[name], data), "snapshot": lambda: os.rename(copies[name], data)}[disk]()
                copies[name] = aside
                if name in rig.hosts and dice.random() < 0.4:
                    argv, disk = rig.nodes[name]["argv"], disk + "+boot"
                    shutil.rmtree(argv[argv.index("--run-dir") + 1], ignore_errors=True)
            rig.start(name, disk)
        busy.difference_update(names)

    def pause(names, seconds, times=1):
        names = take(names)
        for _ in range(times):
            [rig.pause(n) for n in names], time.sleep(seconds / times), [rig.resume(n) for n in names], time.sleep(dice.random() * 0.4)
        busy.difference_update(names)

    def cut(these, those, seconds, times=1):
        label, way = next(labels), dice.random()
        for _ in range(times):
            rig.cut(label, *((those, these) if way < 0.2 else (these, those)), one_way=way < 0.4), time.sleep(seconds / times), rig.cut(label), time.sleep(dice.random() * 0.4)

    def delay(these, those):
        ms = dice.choice([5, 20, 60, args.delay])
        note(t=now(), fault="delay", what=f"{these} {those} {ms} ms")
        with rig.lock:
            rig.lab("delay", *these, "--from", those, "--round-trip-ms", ms)
        delayed.append(1)

    def split(seconds):
        side = [control()] + some(rig.controls, len(rig.controls) // 2)[1:] + some(rig.reflectors, 2)[1:] + dice.sample(victims, dice.randint(0, 5))
        cut(side, [n for n in everyone if n not in side], seconds)

    def web(seconds):
        """Cuts a random share of all links, some one way, and goes from one such web straight to the next."""
        groups = [[n] for n in rig.controls + planes] + [victims[i::4] for i in range(4)]
        for _ in range(dice.randint(1, 3)):
            share = {kinds: dice.choice([0, 0.15, 0.3, 0.5, 0.7]) for kinds in ("cc", "cr", "rr", "re", "rh", "eh", "ch")}
            pairs = set()
            for these, those in itertools.combinations(groups, 2):
                if dice.random() < share.get(these[0][0] + those[0][0], 0):
                    way = dice.random()
                    pairs |= {(a, b) for a in these for b in those if way > 0.2} | {(b, a) for a in these for b in those if way < 0.8}
            rig.cuts["web"] = pairs
            rig.cut("mark", rig.hosts[:1]), time.sleep(dice.uniform(4, 9))
        rig.cut("web")

    def disk(names, seconds, hows=("full", "full", "full", 30, 100, 300, 10**7, -1)):
        names = take(names)
        [rig.disk(n, dice.choice(hows)) for n in names], time.sleep(seconds), [rig.disk(n, 0) for n in names]
        busy.difference_update(names)

    def replace(name, seconds):
        if not take(["members"]):
            return
        edges = [e["name"] for e in first_edges if e["reflector"] == name]
        got = take([name] + edges)
        with rig.lock:
            may = len(got) == 1 + len(edges) and (name not in rig.controls or len(spoilt | {name}) <= len(rig.controls) // 2)
            may and name in rig.controls and spoilt.add(name)
        if may:
            first = dice.random() < 0.4
            [note(t=now(), fault="kill", node=n) for n in got]
            first and rig.kill(name)
            assert rig.perch("member", "remove", rig.nodes[name].get("real", name))
            note(t=now(), fault="removed", nodes=got), time.sleep(seconds / 3)
            [(rig.runs(n) and rig.kill(n), note(t=now(), fault="gone", node=n)) for n in got], copies.pop(name, None)
            rig.rejoin(name, next(labels))
            for e in edges:
                rig.rejoin(e, next(labels), "--pod", rig.nodes[e]["pod"], "--reflector", rig.nodes[name]["real"])
            began = now()
            while any(m["state"] == "joining" for m in rig.api.ok("GET", "/v1/members")["items"]):
                time.sleep(0.2)
                if now() > began + 40:
                    note(t=now(), fault="stuck", what="joining")
                    break
            note(t=now(), fault="joined", node=name)
        busy.difference_update(got + ["members"])

    first_edges = rig.api.ok("GET", "/v1/edges")["items"]
    disks = [lambda d: disk([control()], d + 3)] * 3 + [lambda d: disk(some(rig.controls, 3), d), lambda d: disk(some(rig.reflectors, 2), d + 3), lambda d: disk(some(victims + rig.edges, 12), d + 5), lambda d: disk(some(planes, 9), d + 3)]
    members = [lambda d: replace(control(), d), lambda d: replace(dice.choice(rig.reflectors), d)]
    store = [lambda d: restart([control()], d, term=dice.random() < 0.3), lambda d: restart([control()], d / 3, ("old", "empty", "snapshot")), lambda d: restart(some(rig.controls, 5), d / 3),
             lambda d: pause([control()], d), lambda d: pause([control()], min(d, 2), 6), lambda d: pause(some(rig.controls, 3), d / 2),
             lambda d: cut([control()], rig.controls, d), lambda d: cut([control()], [dice.choice(rig.controls)], d), lambda d: cut([control()], rig.controls, min(d, 4), 5), lambda d: cut([control()], everyone, d),
             lambda d: cut(some(rig.controls, 3), some(rig.reflectors, 3), d), lambda d: delay([control()], "controls"), lambda d: delay(["controls"], "controls"), lambda d: delay(some(rig.reflectors, 3), "controls"), split]
    both = [lambda d: restart(some(rig.reflectors, 3), d, ("same", "same", "old", "empty")), lambda d: restart(some(rig.reflectors, 1), d / 4, ("same", "old", "empty"), dice.random() < 0.3), lambda d: pause(some(rig.reflectors, 2), d)]
    routing = [lambda d: restart(some(victims, 4), d, ("same", "old", "empty")), lambda d: restart(some(victims, 6), 0, ("same", "same", "old"), dice.random() < 0.5), lambda d: pause(some(victims, 3), d),
               lambda d: cut(some(victims, 3), everyone, d), lambda d: cut(some(victims, 3), planes + rig.controls, d), lambda d: cut(some(victims, 8), some(planes, len(planes) - 1), d),
               lambda d: cut(some(rig.reflectors, 2), rig.reflectors, d), lambda d: cut(some(rig.reflectors, 2), rig.controls, d), lambda d: cut(some(rig.reflectors, 2), rig.controls + rig.reflectors, d),
               lambda d: cut(some(rig.reflectors, 2), everyone, d), lambda d: pause(some(rig.reflectors, 1), min(d, 5), 4), lambda d: delay(some(rig.reflectors, 2), "all")]
    if rig.edges:
        routing += [lambda d: restart(some(rig.edges, 6), d), lambda d: pause(some(rig.edges, 6), d), lambda d: cut(some(rig.edges, 6), rig.reflectors, d), lambda d: cut(some(rig.edges, 6), victims, d), lambda d: cut(victims, rig.reflectors, d)]
    crawl = (720, 800, 1000, 1300, 1700, 1900, 2300)
    deposed = [lambda d: disk([rig.leader() or control()], d + 6, crawl)] * 8 + [lambda d: (time.sleep(2.5), disk([rig.leader() or control()], d + 4, crawl))] * 3 + [lambda d: disk(some(rig.reflectors, 2), d + 3, crawl)]
    cache = [lambda d: restart(some(victims, 8), dice.choice([0, 0, d]), ("same", "same", "old", "snapshot", "damaged", "foreign"), dice.random() < 0.6)] * 10
    pods = [lambda d: cut(some(victims, 10), rig.reflectors + rig.controls, d + 9)] * 5 + routing[-5:] * 2 + [lambda d: restart(rig.edges, d + 4), lambda d: pause(rig.edges, d + 4)] + both + cache[:2] + members[1:] + disks[-2:]
    kinds = {"pods": pods, "deposed": deposed + [lambda d, f=f: (time.sleep(dice.uniform(1, 4)), f(d / 2)) for f in store[:1] + store[3:5] + store[6:11]], "slowmember": deposed + members * 6, "cache": cache + both + routing + store[:1], "all": store + both * 2 + routing, "store": store + both, "routing": both * 2 + routing + store[:1], "web": both + store[:5] + routing[:3] + routing[12:14], "none": [], "disks": disks, "members": members * 14 + store + both + routing, "mixed": disks * 3 + members * 4 + store + both + routing, "diskroute": disks * 2 + routing, "diskmember": disks + members * 2}[args.faults]
    end = now() + args.seconds
    time.sleep(4)
    while now() < end:
        spoilt, delayed, scale = set(), [], dice.choice([1, 2, 2, 4, 4, 7, 14] if args.faults != "store" else [0.5, 1, 2, 2, 4, 7])
        threads = [threading.Timer(dice.random() * scale / 2, dice.choice(kinds), [scale * dice.uniform(0.1, 1)]) for _ in range(dice.randint(1, args.tangle)) if kinds]
        if args.faults == "web":
            threads = [threading.Timer(0, web, [0])] + [threading.Timer(dice.uniform(0, 8), dice.choice(kinds), [dice.choice([0.3, 2, 12])]) for _ in range(dice.randint(0, args.tangle))]
        [t.start() for t in threads], [t.join() for t in threads]
        if delayed:
            time.sleep(1), rig.lab("heal"), note(t=now(), fault="undelay")
        calm = now()
        for name in rig.nodes:
            if not rig.runs(name) and (time.sleep(0.2) or not rig.runs(name)):
                note(t=now(), fault="died", node=name), rig.start(name)
        while not all(rig.api.ask(c, "GET", "/v1/tenants/big")[0] == 200 and not (rig.api.ask(c, "GET", "/v1/status")[1] or {}).get("waiting") for c in rig.controls):
            time.sleep(0.1)
            if now() > calm + 25:
                return note(t=now(), fault="stuck", what=[rig.api.ask(c, "GET", "/v1/status")[1] for c in rig.controls])
        time.sleep(dice.choice([0.5, 1, 3.5, 5] if args.faults != "store" else [0.5, 0.5, 1, 3.5]))


def stalls():
    while not over.is_set():
        began = now()
        time.sleep(0.02)
        if now() - began > 0.15:
            note(t=began, fault="stall", seconds=now() - began)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("out")
    for flag, default in dict(seed=1, controls=3, reflectors=3, pods=0, hosts=16, seconds=90, rate=10, tangle=5, bulk=1.0, ghosts=1, delay=150, faults="all").items():
        parser.add_argument("--" + flag, type=type(default), default=default)
    args = parser.parse_args()
    os.makedirs(args.out, exist_ok=True)
    note, stop, over = Log("faults"), multiprocessing.Event(), multiprocessing.Event()
    with Rig("--hosts", args.hosts, "--controls", args.controls, "--reflectors", args.reflectors, "--release-after", "4s", *["--pods", args.pods] * bool(args.pods), note=note, keep_logs=args.out + "/logs") as rig:
        rig.note = lambda **_: None
        [rig.kill(n) for n in rig.nodes], [rig.start(n) for n in rig.nodes], rig.perch("status", "--wait", "30s"), time.sleep(3)
        rig.note = note
        json.dump({"nodes": [{k: n.get(k) for k in ("name", "role", "id", "pod")} for n in rig.spec["nodes"]], "args": vars(args), "began": now(), "wall": time.time() - now(),
                   "edges": rig.api.ok("GET", "/v1/edges")["items"]}, open(args.out + "/lab.json", "w"))
        ids = {t: rig.api.ok("PUT", "/v1/tenants/" + t, {"cidr": STABLE.get(t, "10.0.0.0/16"), **({"cidr6": CIDR6} if t in ("twin", "slow", "still", "big") else {})})["id"] for t in [*STABLE, "slow", "still", "bulk"]}
        json.dump(ids, open(args.out + "/ids.json", "w"))
        rig.api.ok("POST", "/v1/batch?wait=converged", {"ops": [{"op": "put_group", "tenant": t, "name": f"g{i}", "rules": []} for t in ids for i in range(3)]
                   + [{"op": "start", "tenant": "bulk", "vm": f"{'b' * 50}{i}", "host": rig.hosts[i % len(rig.hosts)]} for i in range(30)]
                   + [{"op": "start", "tenant": "still", "vm": f"{h}-{i}", "host": h, **({"address": f"10.0.200.{n + 1}"} if i else {})} for n, h in enumerate(rig.hosts) for i in (0, 1)]})
        crews = [[(f"w{i}", "writer") for i in range(6)] + [("t0", "writer", "twin"), ("h0", "hosts_own"), ("r0", "repeater"), ("k", "tokens"), ("f", "filler")],
                 [("s0", "slow_writer"), ("s1", "slow_writer"), ("b0", "bulk"), ("c0", "tenants"), ("c1", "tenants"), ("op", "operator"), ("rd", "reader"), ("in", "inspector"), ("hv", "heavy"), ("r1", "repeater")]]
        special = {"t0": grant("t0", "tenant", tenant="twin"), "h0": grant("h0", "host", node=rig.hosts[0]), "rd": grant("rd", "reader")}
        for by, *_ in crews[0] + crews[1]:
            rig.api.ok("PUT", "/v1/tokens/" + by, special.get(by) or grant(by, "admin"))
        loads = [multiprocessing.Process(target=lambda i=i: Load(f"load{i}").run(crews[i]), daemon=True) for i in (0, 1)]
        watchers = [multiprocessing.Process(target=streams, daemon=True), multiprocessing.Process(target=prober, args=(ids,), daemon=True)]
        cli = subprocess.Popen(["bin/perch", "watch", "--json", "--after", "0", "--lab", rig.dir], stdout=open(args.out + "/watch.jsonl", "w"), stderr=open(args.out + "/watch.err", "w"))
        rig.mine.append(cli)
        [p.start() for p in watchers + loads]
        threading.Thread(target=stalls, daemon=True).start()
        try:
            faults(random.Random(args.seed))
            stop.set(), [p.join(15) for p in loads], time.sleep(3.5)
            last, dice = Load("load2"), random.Random()
            for via in rig.controls:
                for path in ["/v1/tenants", "/v1/limits", "/v1/fleet"] + [f"/v1/tenants/{t}/{what}" for t in ids for what in ("vms", "prefixes", "groups", "dhcp", "quota")]:
                    last.read(dice, path, via=via)
            for host in rig.hosts:
                last.read(dice, f"/v1/hosts/{host}/routes")
            for _ in range(12):  # a release or a beat can come between two of them
                sums = {via: hashlib.sha256(max((rig.api.ask(via, "GET", "/v1/backup")[1] or {}).get("files", {0: via}).values(), key=len).encode()).hexdigest() for via in rig.controls}
                if len(set(sums.values())) == 1:
                    break
                time.sleep(0.5)
            last.log(kind="backups", sums=sums), time.sleep(1.2)
            note(t=now(), fault="end", load=os.getloadavg()[0])
        finally:
            stop.set(), over.set()
            [(p.join(5), p.kill()) for p in loads + watchers]
