package check

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/harness/check/record"
)

// roomy is the size of a small disk that is not full. Only what is used takes memory.
const roomy = "size=8g"

// disks are the tmpfs that a run has put under its control servers, in its own
// mount namespace, so that it can fill them.
type disks struct{ mounted []string }

// useSmallDisks moves each control server in turn to a tmpfs. A server doubts a disk that was
// copied until a leader has vouched for it, so no other fault may be in force, and each waits for the last.
func (s *stage) useSmallDisks() {
	if s.Lab != "" {
		s.fail(errors.New("only a lab of the check's own can be given a full disk: leave out --lab"))
	}
	for _, node := range s.lab.Controls()[len(s.disks.mounted):] {
		s.awaitControls()
		if s.kill(node.Name); s.ctx.Err() != nil {
			return
		}
		dir, aside := node.DataDir, node.DataDir+".before"
		err := errors.Join(os.Rename(dir, aside), os.Mkdir(dir, 0o700), unix.Mount("tmpfs", dir, "tmpfs", 0, roomy))
		if err == nil {
			s.disks.mounted = append(s.disks.mounted, dir)
			err = os.CopyFS(dir, os.DirFS(aside))
		}
		if err != nil {
			s.fail(fmt.Errorf("giving %s a small disk: %w", node.Name, err))
		}
		s.restart(node.Name)
		s.wait(2)
		s.awaitControls()
	}
}

func (s *stage) awaitControls() {
	ctx, cancel := s.within(time.Minute)
	defer cancel()
	if err := s.lab.AwaitReady(ctx, s.lab.Controls()...); err != nil {
		s.fail(fmt.Errorf("giving the control servers small disks: %w", err))
	}
}

// fillDisk shrinks a server's disk to little more than it holds, and takes the rest.
func (s *stage) fillDisk(name string) {
	if s.ctx.Err() != nil {
		return
	}
	s.note(record.FillDisk, name)

	const spare = 64 << 20 // the server goes on writing meanwhile
	dir := s.lab.Node(name).DataDir
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	if err == nil {
		err = unix.Mount("", dir, "", unix.MS_REMOUNT, fmt.Sprintf("size=%d", (disk.Blocks-disk.Bfree)*uint64(disk.Bsize)+spare))
	}
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, "filler"), make([]byte, 2*spare), 0o600)
	}
	if !errors.Is(err, unix.ENOSPC) {
		s.fail(errors.Join(fmt.Errorf("the disk of %s could not be filled", name), err))
	}
}

// untilFull waits for a sign that a filled disk is felt. A server may have set
// room aside, and until the load has used that up, nothing is put to the test.
func (s *stage) untilFull(felt func() bool) {
	for end := time.Now().Add(time.Minute); s.ctx.Err() == nil && !felt(); s.wait(0.1) {
		if time.Now().After(end) {
			s.expect(false, "a disk was full for a minute, and it made no difference")
			return
		}
	}
}

// deposed reports whether another server has taken the lead from this one.
func (s *stage) deposed(name string) bool {
	ctx, cancel := context.WithTimeout(s.ctx, deadline)
	defer cancel()
	leader, err := s.lab.Leader(ctx)
	return err == nil && leader.Name != name
}

// refusesWrites tries one write, and reports whether the cluster failed to save it.
func (s *stage) refusesWrites() bool {
	key := strings.ToLower(rand.Text()[:12])
	start := record.Request{Verb: record.Start, Tenant: s.prefix + red, VM: "vm-" + key, Host: s.aim.anyHost(), Key: key}
	return s.caller.try(s.ctx, 0, start).Status >= http.StatusInternalServerError
}

// freeDisks makes room again. The servers must notice by themselves.
func (s *stage) freeDisks(nodes names) {
	for _, name := range nodes {
		if dir := s.lab.Node(name).DataDir; s.ctx.Err() == nil {
			if err := errors.Join(os.Remove(filepath.Join(dir, "filler")), unix.Mount("", dir, "", unix.MS_REMOUNT, roomy)); err != nil {
				s.fail(fmt.Errorf("making room for %s: %w", name, err))
			}
		}
	}
	s.note(record.FreeDisk, nodes...)
}

func (d *disks) unmount() {
	for _, dir := range d.mounted {
		_ = unix.Unmount(dir, unix.MNT_DETACH) // at worst it goes with the namespace
	}
}
