#!/usr/bin/env bash
# Runs a package's tests on another kernel, in QEMU with no network and an emulated processor.
# usage: boot.sh UNPACKED-KERNEL-PACKAGE PERCH-PROGRAMS TEST-BINARY PATTERN [FLAG...]
set -euo pipefail
kernel=$1 programs=$2 tests=$3 pattern=$4
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root

mkdir -p "$root"/{busybox,sbin,lib,perch,proc,sys,dev,tmp,deploy,harness/traffic}
cp "$tests" "$programs"/perch* "$root/perch/"
cp -r ../../deploy/systemd "$root/deploy/"
cp -r "$kernel/lib/modules" "$root/lib/"
depmod --basedir "$root" "$(ls "$root/lib/modules")"
for tool in busybox modprobe sh ip tc nft ping curl setpriv; do
	cp "$(command -v $tool)" "$root/sbin/"
done
{ ldd "$root"/sbin/* 2>/dev/null || true; } | grep -o '/[^ ]* (' | cut -d' ' -f1 | sort -u | xargs cp -L --parents -t "$root"

cat >"$root/init" <<END
#!/sbin/sh
/sbin/busybox --install -s /busybox
export PATH=/sbin:/busybox CI=1 TRAFFIC_TEST_BIN=/perch
mount -t proc proc /proc
mount -t sysfs sys /sys
mount -t devtmpfs dev /dev
mkdir /dev/shm
modprobe -a tun veth bridge vxlan nft_ct nft_dup_ipv4 nft_fib_ipv4 nft_log nfnetlink_log # here that takes longer than an agent waits for nftables
uname -sr
cd /harness/traffic
/perch/tests -test.v -test.parallel 1 -test.run '$pattern' ${*:5}
poweroff -f
END
chmod +x "$root/init"
(cd "$root" && find . | busybox cpio -o -H newc) >"$work/initrd"

# One processor: with several, QEMU 7.2 now and then runs code that Linux has just patched away, and Linux panics.
# No cmpxchg16b: after that it now and then has a pointer in the flags, with the same end (bug 1000).
timeout 900 qemu-system-x86_64 -accel tcg -cpu qemu64,-cx16 -smp 1 -m 2G -nodefaults -display none -serial stdio -no-reboot \
	-kernel "$kernel"/boot/vmlinuz-* -initrd "$work/initrd" -append 'console=ttyS0 quiet panic=-1 no_timer_check' </dev/null
