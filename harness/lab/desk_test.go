package lab_test

import (
	"bufio"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// A desk is where someone runs labs with the Linux data plane. When a test ends,
// there must be no trace of them.
type desk struct {
	*testing.T
	bin, dir string
}

func (d desk) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d desk) eventually(what string, holds func() bool) {
	d.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			d.Fatalf("waited in vain until %s", what)
		}
	}
}

func (d desk) up(name string, options lab.Options) *lab.Lab {
	d.Helper()
	options.Dir, options.Bin, options.Dataplane = filepath.Join(d.dir, name), d.bin, lab.Linux
	options.Controls, options.Reflectors = 1, 1
	l, err := lab.Up(d.Context(), options)
	d.must(err)
	d.Cleanup(func() { d.must(l.Down()) })
	return l
}

// start starts blue/web, and does not wait for it.
func (d desk) start(l *lab.Lab, host string) api.VM {
	d.Helper()
	client, err := l.Client()
	d.must(err)
	defer client.Close()
	results, err := client.Batch(d.Context(), []api.Op{
		{Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/16"}, {Verb: api.Start, Tenant: "blue", VM: "web", Host: host},
	})
	d.must(err)
	d.must(results[1].Err())
	return results[1].VM.VM
}

func (d desk) apply(l *lab.Lab, fault lab.Fault) {
	d.Helper()
	_, err := l.Apply(d.Context(), fault)
	d.must(err)
}

func (d desk) perch(args ...string) *exec.Cmd {
	return exec.CommandContext(d.Context(), filepath.Join(d.bin, "perch"), args...)
}

// refuses runs a command that must exit with 1, and say certain things.
func (d desk) refuses(cmd *exec.Cmd, words ...string) {
	d.Helper()
	out, err := cmd.CombinedOutput()
	for _, want := range words {
		if cmd.ProcessState.ExitCode() != 1 || !strings.Contains(string(out), want) {
			d.Errorf("%v should fail with %q; got %v: %s", cmd.Args[1:], want, err, out)
		}
	}
}

// awaitLine starts a command, and reads its first line.
func (d desk) awaitLine(cmd *exec.Cmd, prefix string) {
	d.Helper()
	out, err := cmd.StdoutPipe()
	d.must(errors.Join(err, cmd.Start()))
	if line, err := bufio.NewReader(out).ReadString('\n'); err != nil || !strings.HasPrefix(line, prefix) {
		d.Fatalf("%v began with %q (%v)", cmd.Args[1:], line, err)
	}
}

// hears reports whether a packet from one node's address reaches another's.
func (d desk) hears(l *lab.Lab, from, to string) bool {
	d.Helper()
	listen := func(name string) (conn net.PacketConn) {
		d.must(l.Inside(d.Context(), name, func() (err error) {
			conn, err = net.ListenPacket("udp", l.Node(name).IP+":0")
			return err
		}))
		return conn
	}
	sender, receiver := listen(from), listen(to)
	defer sender.Close()
	defer receiver.Close()
	_, err := sender.WriteTo([]byte("?"), receiver.LocalAddr())
	d.must(errors.Join(err, receiver.SetDeadline(time.Now().Add(300*time.Millisecond))))
	_, _, err = receiver.ReadFrom(make([]byte, 1))
	return err == nil
}

// traces lists the devices, mounts and processes that labs have left. Only
// those could keep a namespace.
func (d desk) traces() (left []string) {
	devices, err := net.Interfaces()
	d.must(err)
	for _, device := range devices {
		if strings.HasPrefix(device.Name, "lab-") {
			left = append(left, device.Name)
		}
	}
	files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, file := range append(files, "/proc/self/mounts") {
		if text, _ := os.ReadFile(file); strings.Contains(string(text), d.dir) {
			left = append(left, string(text))
		}
	}
	return left
}

func (d desk) isClean() {
	d.Helper()
	defer func() {
		if d.Failed() {
			d.Logf("left behind: %q", d.traces())
		}
	}()
	d.eventually("nothing is left", func() bool { return d.traces() == nil })
}
