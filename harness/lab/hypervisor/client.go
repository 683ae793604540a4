package hypervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab/netns"
)

// startLimit is how long Open waits for a VM that may have only just been started.
const startLimit = 3 * time.Second

// ErrNotRunning means that no hypervisor listens in the directory.
var ErrNotRunning = errors.New("no lab with the Linux data plane is running")

// A Client reaches the hypervisor of the lab in Dir.
type Client struct{ Dir string }

// Open returns the namespace of a node, of a VM named as TENANT/VM, or Router or Servers.
func (c Client) Open(ctx context.Context, name string) (*netns.Namespace, error) {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	return c.ask(ctx, request{Op: opOpen, Name: name})
}

// Await returns once a VM's port is up on the host that the API gave, or a later one.
func (c Client) Await(ctx context.Context, vm api.VM) error {
	_, err := c.ask(ctx, request{Op: opSettled, Name: nameOf(vm), Seq: vm.Seq})
	return err
}

// Hold keeps a VM's port from arriving anywhere until Release. It may come
// before the start. A port that is in place stays until its VM moves.
func (c Client) Hold(ctx context.Context, vm string) error {
	_, err := c.ask(ctx, request{Op: opHold, Name: vm})
	return err
}

// Release undoes Hold.
func (c Client) Release(ctx context.Context, vm string) error {
	_, err := c.ask(ctx, request{Op: opRelease, Name: vm})
	return err
}

// ask repeats a request for as long as that may help, and ctx lasts.
func (c Client) ask(ctx context.Context, r request) (*netns.Namespace, error) {
	for ; ; pause(ctx, 2*time.Millisecond) {
		namespace, answer, err := c.exchange(r)
		switch {
		case errors.Is(err, os.ErrNotExist), errors.Is(err, unix.ECONNREFUSED):
			return nil, fmt.Errorf("%w in %s; start one with 'perch lab up --dir %[2]s --dataplane linux'", ErrNotRunning, c.Dir)
		case errors.Is(err, os.ErrPermission):
			return nil, fmt.Errorf("the lab in %s is another user's; use sudo", c.Dir)
		case errors.Is(err, unix.EAGAIN) && ctx.Err() == nil: // many ask at once
		case err != nil:
			return nil, fmt.Errorf("asking the lab's hypervisor: %w", err)
		case answer.Error == "":
			return namespace, nil
		case !answer.Later || ctx.Err() != nil:
			return nil, errors.New(answer.Error)
		}
	}
}

func (c Client) exchange(r request) (namespace *netns.Namespace, answer reply, err error) {
	dir, err := os.Open(c.Dir)
	if err != nil {
		return nil, answer, err
	}
	defer dir.Close()
	conn, err := net.DialUnix("unixpacket", nil, socketIn(dir))
	if err != nil {
		return nil, answer, err
	}
	defer conn.Close()
	if err := errors.Join(conn.SetDeadline(time.Now().Add(exchangeLimit)), json.NewEncoder(conn).Encode(r)); err != nil {
		return nil, answer, err
	}
	message, extra := make([]byte, longestMessage), make([]byte, unix.CmsgSpace(4))
	n, extraN, _, _, err := conn.ReadMsgUnix(message, extra)
	if err != nil {
		return nil, answer, err
	}
	if parts, _ := unix.ParseSocketControlMessage(extra[:extraN]); len(parts) == 1 {
		if fds, _ := unix.ParseUnixRights(&parts[0]); len(fds) == 1 {
			namespace = &netns.Namespace{File: os.NewFile(uintptr(fds[0]), r.Name)}
		}
	}
	err = json.Unmarshal(message[:n], &answer)
	return namespace, answer, err
}
