"""Real guests for a TapLab: Debian's kernel (bin/other-kernel) in QEMU, with virtio and its offloads, SCTP and Python."""
import sys; sys.dont_write_bytecode = True; sys.path.insert(0, "checks/lib")
from linuxkit import *

IMAGE = r'''
mkdir -p root/sbin root/busybox root/proc root/sys root/dev root/tmp root/usr/lib root/usr/bin root/mod
for tool in busybox ip; do cp "$(command -v $tool)" root/sbin/; done
cp -L /usr/bin/python3 root/usr/bin/
tar -C /usr/lib -c --exclude='config-*' --exclude=test python3.11 | tar -C root/usr/lib -x
(ldd root/sbin/* root/usr/bin/python3 2>/dev/null || true) | grep -o '/[^ ]* (' | cut -d' ' -f1 | sort -u | xargs cp -L --parents -t root
for m in $MODULES; do for f in $(find $KERNEL/lib/ -name $m.ko.xz); do xz -dc $f >root/mod/$m.ko; done; done
cat >root/agent.py <<'END'
import json, os, select, socket, struct, subprocess, sys, threading, time
sh = subprocess.getoutput
print("@@null", flush=True)
for line in sys.stdin:
    r = None
    try: exec(json.loads(line))
    except Exception as e: r = "failed: " + repr(e)
    print("@@" + json.dumps(r), flush=True)
END
cat >root/init <<END
#!/sbin/busybox sh
/sbin/busybox --install -s /busybox
export PATH=/sbin:/busybox
mkdir /bin; ln -s /sbin/busybox /bin/sh
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev
for m in $MODULES; do [ -f /mod/\$m.ko ] && insmod /mod/\$m.ko; done
stty -echo; exec /usr/bin/python3 -S /agent.py
END
chmod +x root/init; (cd root && find . | busybox cpio -o -H newc) >initrd 2>/dev/null; rm -r root
'''
KERNEL = os.path.abspath("bin/other-kernel")
MODULES = "virtio virtio_ring virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci failover net_failover virtio_net crc32c_generic libcrc32c udp_tunnel ip6_udp_tunnel sctp"


class Guest:
    """Has an interface for each of some VMs, which are on one host."""

    def __init__(self, lab, *vms):
        if not os.path.exists(f"{lab.dir}/initrd"):
            subprocess.run(["sh", "-ec", IMAGE], cwd=lab.dir, env={**os.environ, "KERNEL": KERNEL, "MODULES": MODULES}, check=True)
        self.vms, nics = vms, []
        for i, vm in enumerate(vms):
            lab.sh(vm["host"], f"ip tuntap add {vm['port']} mode tap && ip link set {vm['port']} mtu 1464 up")
            nics += ["-netdev", f"tap,id=n{i},ifname={vm['port']},script=no,downscript=no", "-device", f"virtio-net-pci,netdev=n{i},mac={vm['mac']},romfile="]
        self.process = subprocess.Popen([*lab.enter(vms[0]["host"]), *"qemu-system-x86_64 -accel tcg -cpu qemu64,-cx16 -m 600 -nodefaults -display none -serial stdio -no-reboot".split(), *nics,
            "-kernel", str(next(pathlib.Path(KERNEL, "boot").glob("vmlinuz-*"))), "-initrd", f"{lab.dir}/initrd", "-append", "console=ttyS0 quiet panic=-1 no_timer_check"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, errors="replace")
        lab.restarted.append(self.process)

    def answer(self):
        seen = []
        while not (line := self.process.stdout.readline()).startswith("@@"):
            need(line, f"could not run: the guest has ended: {seen[:12]}"), seen.append(line)
        return json.loads(line[2:])

    def __call__(self, python):
        """Runs statements in the guest, and returns what they leave in r."""
        print(json.dumps(python), file=self.process.stdin, flush=True)
        return self.answer()

    def sh(self, command):
        return self(f"r = sh({command.replace('ip ', '/sbin/ip ')!r})")

    def boot(self, mtu=1464):
        self.answer()
        for i, vm in enumerate(self.vms):
            said = self.sh(f"ip link set eth{i} mtu {mtu} up; ip address add {vm['address']}/16 dev eth{i}" + (f"; ip address add {vm['address6']}/64 dev eth{i} nodad" if vm.get("address6") else ""))
            need(not said, f"could not run: {said}")
