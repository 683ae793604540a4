//go:build !race

package traffic

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

// A libvirtHost is a lab's host with a real libvirtd, and 'perch libvirt'.
type libvirtHost struct {
	*world
	name, dir, nodeDir string
	stopService        func()
}

// background runs a program in a node until the test ends or stop is called, and shows its output if the test fails.
func (w *world) background(where string, argv ...string) (stop func()) {
	output, err := os.CreateTemp(w.TempDir(), "")
	w.must(err)
	cmd := w.lab.Command(w.Context(), where, argv...)
	cmd.Stdout, cmd.Stderr = output, output
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	w.must(cmd.Start())
	stop = func() {
		_ = cmd.Process.Kill() // it may have been stopped before
		_ = cmd.Wait()
	}
	w.Cleanup(func() {
		stop()
		output.Close()
		if text, _ := os.ReadFile(output.Name()); w.Failed() {
			w.Logf("%s said in %s:\n%s", argv, where, text[max(0, len(text)-3000):])
		}
	})
	return stop
}

func (w *world) withLibvirt(name string) *libvirtHost {
	labtest.Need(w.T, "libvirtd", "libvirt-daemon-driver-qemu")
	labtest.Need(w.T, "virsh", "libvirt-clients")
	labtest.Need(w.T, "qemu-system-x86_64", "qemu-system-x86")
	dir, err := os.MkdirTemp("", "libvirt") // a socket's path must be short
	w.must(err)
	w.Cleanup(func() { os.RemoveAll(dir) })
	h := &libvirtHost{world: w, name: name, dir: dir, nodeDir: filepath.Join(dir, "node")}
	script, err := filepath.Abs("testdata/libvirtd.sh")
	w.must(err)
	// QEMU outlives libvirtd, but not the first process of its namespace.
	w.background(name, "unshare", "--mount", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc", script, name, dir)

	_, secret, err := w.client.CreateToken(w.Context(), "libvirt-"+name, api.Grant{Role: api.OneHost, Node: name})
	w.must(err)
	w.must(os.WriteFile(filepath.Join(dir, "token"), []byte(secret+"\r\n"), 0o600))
	w.must(os.CopyFS(h.nodeDir, os.DirFS(filepath.Join(w.lab.Dir(), "nodes", name))))
	h.startService()
	return h
}

func (h *libvirtHost) startService() {
	h.stopService = h.background(h.name, filepath.Join(bin, "perch"), "libvirt",
		"--node-dir", h.nodeDir, "--token-file", filepath.Join(h.dir, "token"), "--socket", filepath.Join(h.dir, "libvirt-sock-ro"))
}

// shareAgentsDir has the service use the agent's own node directory, and not a copy.
func (h *libvirtHost) shareAgentsDir() {
	h.stopService()
	h.nodeDir = filepath.Join(h.lab.Dir(), "nodes", h.name)
	h.startService()
}

func (h *libvirtHost) uri() string { return "qemu+unix:///system?socket=" + h.dir + "/libvirt-sock" }

func (h *libvirtHost) virsh(words ...string) string {
	h.Helper()
	h.within(patience, "libvirtd listened", func() bool {
		_, err := os.Stat(h.dir + "/libvirt-sock")
		return err == nil
	})
	output, err := exec.CommandContext(h.Context(), "virsh", append([]string{"-c", h.uri()}, words...)...).CombinedOutput()
	if err != nil {
		h.Fatalf("virsh %s: %v\n%s", words, err, output)
	}
	return string(output)
}

func (h *libvirtHost) migrate(domain string, to *libvirtHost) {
	h.Helper()
	h.virsh("migrate", "--live", domain, to.uri(), "tcp://"+h.ip(to.name).String())
}

// soundCPU lacks cmpxchg16b, after which QEMU 7.2's emulator now and then has a pointer in the flags, and Linux panics (bug 1000).
const soundCPU = "<cpu mode='custom'><model>qemu64</model><feature policy='disable' name='cx16'/></cpu>"

// domainFile starts VMs with no ports, and writes the XML of a domain that has them. boot and devices are more XML.
func (h *libvirtHost) domainFile(domain, boot, devices string, names ...string) (file string, vms []api.VM) {
	for _, name := range names {
		h.must(h.lab.HoldPort(h.Context(), name))
		vms = append(vms, h.save(op(api.Start, name, h.name)))
	}
	parts, err := exec.CommandContext(h.Context(), filepath.Join(bin, "perch"), append([]string{"libvirt", "xml", "--lab", h.lab.Dir()}, names...)...).Output()
	h.must(err)
	file = filepath.Join(h.TempDir(), domain+".xml")
	h.must(os.WriteFile(file, fmt.Appendf(nil, "<domain type='qemu'><name>%s</name><memory unit='MiB'>192</memory><features><acpi/></features>"+soundCPU+"<os><type arch='x86_64'>hvm</type>%s</os>%s</domain>",
		domain, boot, strings.NewReplacer("</devices>", devices+"</devices>", "</interface>", "<rom enabled='no'/></interface>").Replace(string(parts))), 0o600))
	return file, vms
}

// areOn waits until VMs are on a host, or parked if that is empty, and requires that they have kept their identities.
func (w *world) areOn(host string, vms ...api.VM) {
	w.Helper()
	for _, vm := range vms {
		var now api.VM
		w.within(patience, fmt.Sprintf("%s was on %q", Name(vm), host), func() bool {
			var err error
			now, err = w.client.VM(w.Context(), vm.Tenant, vm.Name)
			return err == nil && now.Host == host
		})
		if now.Address != vm.Address || now.Port != vm.Port || now.MAC != vm.MAC {
			w.Fatalf("%+v has become %+v", vm, now)
		}
	}
}

// beginEpoch shows the service what a host sees of a restore: a roster of a later epoch.
func (h *libvirtHost) beginEpoch() {
	rosterFile := filepath.Join(h.nodeDir, "roster.json")
	var roster map[string]json.RawMessage
	text, err := os.ReadFile(rosterFile)
	h.must(errors.Join(err, json.Unmarshal(text, &roster)))
	roster["version"] = json.RawMessage(fmt.Sprint(1 << 50))
	text, err = json.Marshal(roster)
	h.must(errors.Join(err, os.WriteFile(rosterFile, text, 0o600)))
}

func TestPerchFollowsADomainsLife(t *testing.T) {
	w := newWorld(t, 2)
	one, two := w.withLibvirt("host-1"), w.withLibvirt("host-2")
	file, vms := one.domainFile("upf", "", "", "blue/upf", "red/upf")
	one.virsh("define", file)
	w.areOn("", vms...)
	one.virsh("start", "upf")
	w.areOn("host-1", vms...)
	one.migrate("upf", two)
	w.areOn("host-2", vms...)
	two.virsh("destroy", "upf") // which is transient there
	w.areOn("", vms...)

	one.stopService()
	one.virsh("start", "upf")
	one.startService()
	w.areOn("host-1", vms...)

	w.stop(vms[1])
	one.beginEpoch()
	w.areOn("host-1", vms...)

	one.virsh("destroy", "upf")
	w.areOn("", vms...)
}

// Bug 761. While the control servers are away, a host's move can be on its way for longer than the domain stays there.
func TestALateMoveTakesNoVMFromADomainThatHasComeBack(t *testing.T) {
	w := newWorld(t, 2)
	one, two := w.withLibvirt("host-1"), w.withLibvirt("host-2")
	two.stopService() // the test sends its move
	file, vms := one.domainFile("upf", "", "", "blue/upf")
	one.virsh("define", file)
	w.areOn("", vms...)
	one.virsh("start", "upf")
	w.areOn("host-1", vms...)
	one.migrate("upf", two)
	seq := func() uint64 {
		vm, err := w.client.VM(w.Context(), "blue", "upf")
		w.must(err)
		return vm.Seq
	}
	late := op(api.Move, "blue/upf", "host-2")
	late.IfMatch = seq()
	two.migrate("upf", one)
	w.within(patience, "host-1 shut out the late move", func() bool { return seq() != late.IfMatch })
	if _, err := w.client.Do(w.Context(), late); api.CodeOf(err) != api.CodeSeqMismatch {
		t.Errorf("the late move got %v", err)
	}
	w.areOn("host-1", vms...)
}

func TestAStockGuestBootsByDHCPAndMigratesDuringADownload(t *testing.T) {
	w := newWorld(t, 3)
	labtest.Need(t, "busybox", "busybox-static")
	kernel, _ := filepath.Glob("../../bin/other-kernel/boot/vmlinuz-*")
	if len(kernel) == 0 {
		labtest.CannotRun(t, errors.New("there is no kernel to boot; run 'make other-kernel' on Debian"))
	}
	kernelFile, err := filepath.Abs(kernel[0])
	w.must(err)
	one, two := w.withLibvirt("host-1"), w.withLibvirt("host-2")
	initrd, console := filepath.Join(one.dir, "initrd"), filepath.Join(one.dir, "console")
	if output, err := exec.CommandContext(t.Context(), "testdata/guest.sh", "../../bin/other-kernel", initrd).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}

	// The server sends until the guest has migrated there and back.
	server := w.start("blue/server", "host-3")
	begun, migrated, sum := make(chan struct{}), make(chan struct{}), make(chan string, 1)
	go http.Serve(w.listen(Name(server), 80), http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		close(begun)
		hash, piece := sha256.New(), make([]byte, 8<<10)
		for left := 20; left > 0 && r.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			rand.Read(piece)
			hash.Write(piece)
			answer.Write(piece)
			select {
			case <-migrated:
				left--
			default:
			}
		}
		sum <- fmt.Sprintf("downloaded %x", hash.Sum(nil))
	}))

	file, vms := one.domainFile("web",
		fmt.Sprintf("<kernel>%s</kernel><initrd>%s</initrd><cmdline>console=ttyS0 quiet mitigations=off no_timer_check url=http://%s/</cmdline>", kernelFile, initrd, server.Address),
		fmt.Sprintf("<serial type='file'><source path='%s' append='on'/></serial>", console), "blue/web")
	said := func() string {
		text, _ := os.ReadFile(console)
		return string(text)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the guest said:\n%s", said())
		}
	})
	one.virsh("create", file)
	select {
	case <-begun:
	case <-time.After(3 * patience):
		t.Fatal("the guest has not begun its download")
	}
	w.tell("libvirt boots a stock Debian kernel in QEMU, on host-1. The guest gets %v by DHCP, and begins a download.", vms[0].Address)
	pinger := w.pinger(server, vms[0])
	one.migrate("web", two)
	w.areOn("host-2", vms...)
	w.answered(pinger, time.Now())
	there := two.virsh("domjobinfo", "web", "--completed")
	two.migrate("web", one)
	w.areOn("host-1", vms...)
	w.answered(pinger, time.Now())
	back := one.virsh("domjobinfo", "web", "--completed")
	w.tell("virsh migrate moves it to host-2 and back. Perch follows, with no other command.")
	close(migrated)
	w.within(patience, "the download ended", func() bool { return strings.Contains(said(), "downloaded ") && strings.Contains(said(), " -") })
	if want := <-sum; !strings.Contains(said(), want) {
		t.Fatalf("the guest did not say %q", want)
	}
	w.tell("The download ends with the right checksum.")

	var gaps []time.Duration
	var last time.Time
	for _, echo := range pinger.Stop() {
		if gap := echo.Answered.Sub(last); !last.IsZero() && gap > 20*time.Millisecond {
			gaps = append(gaps, gap.Round(time.Millisecond))
		}
		if echo.Answered.After(last) {
			last = echo.Answered
		}
	}
	w.tell("Gaps of over 20 ms in pings to the guest: %v. libvirt's own figures: %s.", gaps, strings.Join(strings.Fields(strings.Join(downtime.FindAllString(there+back, -1), ", ")), " "))
}

var downtime = regexp.MustCompile(`(?i)downtime[^\n]*`)

// Bugs 1180, 1181 and 1184.
func TestOnlyADomainsArrivalTakesItsVMs(t *testing.T) {
	w := newWorld(t, 2)
	one, two := w.withLibvirt("host-1"), w.withLibvirt("host-2")
	file, vms := one.domainFile("upf", "", "", "blue/upf")
	one.virsh("define", file)
	w.areOn("", vms...)
	one.virsh("start", "upf")
	w.areOn("host-1", vms...)

	// The second copy has a tap that outlasts it.
	w.shell("host-2", "ip tuntap add %s mode tap vnet_hdr; ip link set %[1]s up", vms[0].Port)
	text, err := os.ReadFile(file)
	w.must(errors.Join(err, os.WriteFile(file, bytes.Replace(text, []byte("<target "), []byte("<target managed='no' "), 1), 0o600)))
	two.virsh("create", file)
	w.areOn("host-2", vms...)
	stays := func(h *libvirtHost, host string) {
		t.Helper()
		h.virsh("suspend", "upf")
		h.virsh("resume", "upf")
		h.stopService()
		h.startService()
		time.Sleep(time.Second)
		if vm, err := w.client.VM(w.Context(), "blue", "upf"); err != nil || vm.Host != host {
			t.Fatalf("after a pause on %s the VM is on %q, and not on %q: %v", h.name, vm.Host, host, err)
		}
	}
	stays(one, "host-2")
	w.save(op(api.Park, "blue/upf", ""))
	stays(two, "")

	for _, serviceIsAway := range []bool{false, true} {
		two.virsh("destroy", "upf")
		two.virsh("create", file)
		w.areOn("host-2", vms...)
		if serviceIsAway {
			two.stopService()
		}
		two.virsh("destroy", "upf")
		if serviceIsAway {
			two.startService()
		}
		w.areOn("", vms...)
		two.virsh("create", file)
		w.areOn("host-2", vms...)
	}
}

// Bug 1187. Only the agent tells the service that a VM's groups have changed.
func TestALostVMComesBackInTheGroupsThatItHad(t *testing.T) {
	w := newWorld(t, 1)
	one := w.withLibvirt("host-1")
	copied := one.nodeDir
	one.shareAgentsDir()
	file, vms := one.domainFile("web", "", "", "blue/web")
	one.virsh("define", file)
	w.areOn("", vms...)
	one.virsh("start", "web")
	w.areOn("host-1", vms...)
	w.setGroup("blue/front", "in tcp 443")
	time.Sleep(time.Second) // for the comparisons that the start has caused
	w.putIn(vms[0], "front")
	w.within(patience, "the service had read the groups", func() bool {
		return exec.CommandContext(t.Context(), "sh", "-c", `grep -q '"front"' "$0"/libvirt/domain-*`, one.nodeDir).Run() == nil
	})

	one.stopService()
	w.must(errors.Join(os.RemoveAll(copied), exec.CommandContext(t.Context(), "cp", "-r", one.nodeDir+"/.", copied).Run()))
	one.nodeDir = copied
	w.stop(vms[0])
	one.beginEpoch()
	one.startService()
	w.areOn("host-1", vms...)
	if vm, err := w.client.VM(w.Context(), "blue", "web"); err != nil || vm.Groups != api.ListOf("front") {
		t.Errorf("it came back in the groups %q: %v", vm.Groups, err)
	}
}

// Bug 1181. Only the agent can tell the service when the domain started.
func TestAStartThatTheServiceMissedUndoesNoLaterPark(t *testing.T) {
	w := newWorld(t, 1)
	one := w.withLibvirt("host-1")
	one.shareAgentsDir()
	file, vms := one.domainFile("upf", "", "", "blue/upf", "red/upf")
	one.virsh("define", file)
	w.areOn("", vms...)
	one.stopService()
	one.virsh("start", "upf")
	w.within(patience, "the agent had noted the guest", func() bool {
		text, _ := os.ReadFile(filepath.Join(one.nodeDir, "libvirt", "attachments.json"))
		return bytes.Contains(text, []byte(vms[0].Port))
	})
	time.Sleep(2 * time.Second) // a claim that is under a second old gives way to nothing
	w.save(op(api.Move, "blue/upf", "host-1"))
	w.save(op(api.Park, "blue/upf", ""))
	time.Sleep(2 * time.Second)
	one.startService()
	w.areOn("host-1", vms[1])
	w.areOn("", vms[0])
}
