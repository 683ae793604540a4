package host

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A floorFile has the highest seq that this host's agents have acted on since the machine
// started, and the history that they held. It lies in memory, where no old copy can come back,
// and a boot clears it. It is mapped, so that to write it costs no system call.
//
// It has the seq, whose it is, which of two slots is in use, the kernel's fib.Table.ListedEpoch, and those slots. A history
// goes into the other slot, so an agent that is killed meanwhile leaves a whole one.
type floorFile []byte

const (
	ownerAt, inUseAt, slotsAt = 8, 16, 24
	listedAt                  = inUseAt + 1
	// keptBranches are the latest. Without the others, a host only hangs up on a reflector that is so far behind.
	keptBranches = 59
	// anchorAt is where 87a1b11d has one more branch. If that is read as an anchor it has no proof, and is ignored.
	anchorAt  = 8 * (8 + 4*keptBranches)
	slotSize  = anchorAt + 8*4
	floorSize = slotsAt + 2*slotSize
)

// DefaultRunDir returns a directory in memory that is this host's alone.
func DefaultRunDir(dir *node.Dir) string {
	return fmt.Sprintf("/dev/shm/perch-host-%x", ownerOf(dir, ""))
}

// ownerOf tells a host from any other, of its own cluster or not, and one boot of its machine from the next.
// So a run directory that is on a disk after all is not believed after a boot.
func ownerOf(dir *node.Dir, boot string) []byte {
	sum := sha256.Sum256(fmt.Append(dir.Credentials.Files()[pki.AuthorityFile], dir.ID, boot))
	return sum[:inUseAt-ownerAt]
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

// makeOwnDir refuses a directory in which another user could swap the file for an older one. Anybody can make one in /dev/shm.
func makeOwnDir(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	if uid := int(info.Sys().(*syscall.Stat_t).Uid); uid != os.Geteuid() && uid != 0 || !info.IsDir() || info.Mode()&0o002 != 0 {
		return fmt.Errorf("%s is a link, or another user's, or anybody may write there", dir)
	}
	return nil
}

func mapFloor(path string, owner []byte) (floorFile, error) {
	if err := makeOwnDir(filepath.Dir(path)); err != nil {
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
	known := make([]byte, floorSize)
	if _, err := file.ReadAt(known, 0); err != nil || !bytes.Equal(known[ownerAt:inUseAt], owner) {
		if info.Size() > 0 { // its owner may still be writing to it, so this one gets a new file
			if err := os.Remove(path); err != nil {
				return nil, err
			}
			return mapFloor(path, owner)
		}
		copy(known[ownerAt:], owner)
		// A write takes the page now. With a hole, a full file system would end the agent with SIGBUS.
		if _, err := file.WriteAt(known, 0); err != nil {
			return nil, err
		}
	}
	return syscall.Mmap(int(file.Fd()), 0, floorSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
}

func (f floorFile) seq() route.Seq { return route.Seq(binary.NativeEndian.Uint64(f)) }

func (f floorFile) raise(to route.Seq) {
	if to > f.seq() {
		binary.NativeEndian.PutUint64(f, uint64(to))
	}
}

func (f floorFile) listedEpoch() route.Epoch { return route.Epoch(f[listedAt]) }

func (f floorFile) raiseListedEpoch(to route.Epoch) {
	if to > f.listedEpoch() {
		f[listedAt] = byte(to)
	}
}

func (f floorFile) slot(n byte) []byte { return f[slotsAt+int(n&1)*slotSize:][:slotSize] }

func (f floorFile) history() (l route.Lineage) {
	slot := f.slot(f[inUseAt])
	next := func() (word uint64) {
		word, slot = binary.NativeEndian.Uint64(slot), slot[8:]
		return word
	}
	l.Checkpoint = route.Checkpoint{Seq: route.Seq(next()), Edits: route.Seq(next()), Branch: next(), Term: next(), LastHost: route.HostID(next()), Sum: uint32(next()), Proof: next()}
	for range min(next(), keptBranches+1) {
		l.Branches = append(l.Branches, route.Branch{ID: next(), Term: next(), Span: next(), After: route.Seq(next())})
	}
	slot = f.slot(f[inUseAt])[anchorAt:]
	l.Anchor = route.Anchor{Sum: uint32(next()), Proof: next()}
	return l
}

func (f floorFile) setHistory(l route.Lineage) {
	slot := f.slot(f[inUseAt] ^ 1)[:0]
	put := func(words ...uint64) {
		for _, word := range words {
			slot = binary.NativeEndian.AppendUint64(slot, word)
		}
	}
	branches := l.Branches[max(0, len(l.Branches)-keptBranches):]
	put(uint64(l.Seq), uint64(l.Edits), l.Branch, l.Term, uint64(l.LastHost), uint64(l.Sum), l.Proof, uint64(len(branches)))
	for _, b := range branches {
		put(b.ID, b.Term, b.Span, uint64(b.After))
	}
	slot = slot[:anchorAt]
	put(uint64(l.Anchor.Sum), l.Anchor.Proof)
	f[inUseAt] ^= 1
}
