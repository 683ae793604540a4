"""What the checks of the room for idempotency keys share: processes that send batches of moves, and a look at the servers' memory."""
import multiprocessing
from outside import *
from kit import *


def with_vms(api, tenant, hosts):
    api.tenant(tenant)
    api.ok("POST", "/v1/batch", {"ops": [{"op": "start", "tenant": tenant, "vm": f"vm-{i}", "host": hosts[i % len(hosts)]} for i in range(100)]})


def moves(tenant, hosts, count):
    return {"ops": [{"op": "move", "tenant": tenant, "vm": f"vm-{i % 100}", "host": hosts[(i + i // 100) % len(hosts)]} for i in range(count)]}


def lacks_room(answer):
    return answer.status == 429 and "no room" in answer.body["detail"]


def send(api, body, key, token):
    """Repeats a batch until it is saved, or is refused for want of room."""
    end = time.monotonic() + 60
    while (answer := api.on(random.choice(api.servers()), "POST", "/v1/batch", body, key=key, token=token)).status != 200 and not lacks_room(answer):
        if answer.status not in (0, 429, 503, 504) or time.monotonic() > end:
            raise RuntimeError(f"a batch got {answer.status} {answer.body}")
        time.sleep(0.05)
    return answer


def in_processes(count, work):
    """Begins work(0) and so on, each in a process of its own. The result's get() returns what they returned."""
    return multiprocessing.get_context("fork").Pool(count).map_async(work, range(count), 1)


def footprint(lab):
    peaks = [int(re.search(r"VmHWM:\s+(\d+)", pathlib.Path(f"/proc/{lab.nodes[name]['pid']}/status").read_text())[1]) >> 10 for name in lab.named("control")]
    snapshot = max(file.stat().st_size for file in pathlib.Path(lab.dir).rglob("state.bin")) >> 20
    return f"the servers' memory peaked at {peaks} MiB, and the largest snapshot has {snapshot} MiB"


def keys_held(api):
    return int(float(re.search(r"\nperch_idempotency_keys (\S+)", api.on(api.leader(), "GET", "/metrics").body.decode())[1]))
