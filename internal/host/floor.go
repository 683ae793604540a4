package host

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/route"
)

// A floorFile has the highest seq that this host's agents have acted on since the machine
// started, and then whose it is. It lies in memory, where no old copy can come back, and a boot
// clears it. It is mapped, so that to raise it costs no system call.
type floorFile []byte

const floorSize = 16

// DefaultRunDir returns a directory in memory that is this host's alone.
func DefaultRunDir(dir *node.Dir) string { return fmt.Sprintf("/dev/shm/perch-host-%x", ownerOf(dir)) }

// ownerOf tells a host from any other, of its own cluster or not.
func ownerOf(dir *node.Dir) []byte {
	sum := sha256.Sum256(fmt.Append(dir.Credentials.Files()[pki.AuthorityFile], dir.ID))
	return sum[:floorSize-8]
}

// openFloor returns a floor that can be used even if it fails. That one is lost with the agent.
func openFloor(dir string, owner []byte) (floorFile, error) {
	if dir == "" {
		return make(floorFile, floorSize), nil
	}
	path := filepath.Join(dir, "floor")
	floor, err := mapFloor(path, owner)
	if err != nil {
		os.Remove(path) // or a later agent would believe what this one has gone past
		return make(floorFile, floorSize), err
	}
	return floor, nil
}

func mapFloor(path string, owner []byte) (floorFile, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if stat := info.Sys().(*syscall.Stat_t); int(stat.Uid) != os.Geteuid() || stat.Nlink != 1 {
		return nil, fmt.Errorf("%s is another user's, or has another name", path)
	}
	var known [floorSize]byte
	if _, err := file.ReadAt(known[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if !bytes.Equal(known[8:], owner) {
		clear(known[:8])
		copy(known[8:], owner)
	}
	// A write takes the page now. With a hole, a full file system would end the agent with SIGBUS.
	if _, err := file.WriteAt(known[:], 0); err != nil {
		return nil, err
	}
	return syscall.Mmap(int(file.Fd()), 0, floorSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
}

func (f floorFile) seq() route.Seq { return route.Seq(binary.NativeEndian.Uint64(f)) }

func (f floorFile) raise(to route.Seq) {
	if to > f.seq() {
		binary.NativeEndian.PutUint64(f, uint64(to))
	}
}
