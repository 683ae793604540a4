package disk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hashicorp/raft"
)

// Linux shows the pages of a failed sync until it drops them, and never writes them.
func TestABatchWhoseSyncFailedIsWrittenAgain(t *testing.T) {
	dir := t.TempDir()
	log := must(OpenLog(dir))
	must(0, log.StoreLogs(entries(1, 2, 1, 333)))
	path, durable := log.tail().path, log.tail().size()
	undo := BeforeSync(dir, func() error { return syscall.EIO })
	if log.StoreLogs(entries(3, 30, 1, 333)) == nil {
		t.Fatal("the sync did not fail")
	}
	undo()
	end := log.tail().size()
	log.Close()

	undo = BeforeSync(dir, func() error { // by now they have been read
		undo()
		file := must(os.OpenFile(path, os.O_WRONLY, 0))
		_, err := file.WriteAt(make([]byte, end-durable), durable)
		return errors.Join(err, file.Close())
	})
	log = must(OpenLog(dir))
	next := must(log.LastIndex()) + 1
	must(0, log.StoreLogs(entries(next, 1, 1, 1)))
	log.Close()

	if err := CheckLog(dir); err != nil {
		t.Fatal(err)
	}
	log = must(OpenLog(dir))
	defer log.Close()
	if last := must(log.LastIndex()); last != next {
		t.Errorf("the log ends at %d, and %d was durable", last, next)
	}
}

// logOf writes a batch for each piece of data, and returns the file and where each entry ends.
func logOf(dir string, data ...[]byte) (path string, ends []int64) {
	log := must(OpenLog(dir))
	defer log.Close()
	for i, d := range data {
		must(0, log.StoreLog(&raft.Log{Index: uint64(i + 1), Term: 1, Data: d}))
	}
	return log.tail().path, log.tail().ends
}

func TestEveryWrongBitInTheLastEntryIsDamage(t *testing.T) {
	last := slices.Concat([]byte("a command \x01\x80\xfc\xfd\xfe\xff"), make([]byte, cacheLine+8))
	for _, before := range []int{0, 9, 430, 451, 470} { // so that it meets the ends of blocks in several places
		dir := t.TempDir()
		path, ends := logOf(dir, bytes.Repeat([]byte("x"), before), last)
		must(0, os.Truncate(path, 4*sectorSize))
		sound, file := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
		defer file.Close()
		for at := ends[0]; at < ends[1]; at++ {
			for bit := range 8 {
				must(file.WriteAt([]byte{sound[at] ^ 1<<bit}, at))
				if err := CheckLog(dir); !errors.Is(err, ErrDamaged) {
					t.Fatalf("bit %d of byte %d of the last entry passes for a torn write: %v", bit, at-ends[0], err)
				}
			}
			must(file.WriteAt(sound[at:at+1], at))
		}
	}
}

// The best forgery is a log's own bytes.
func TestDataThatLooksLikeEntriesDoesNotTurnATornWriteIntoDamage(t *testing.T) {
	model, ends := logOf(t.TempDir(), []byte("one"), []byte("two"), []byte("three"))
	bait := bytes.Repeat(must(os.ReadFile(model))[:ends[2]], 8)
	dir := t.TempDir()
	path, ends := logOf(dir, []byte("one"), bait)
	sound := must(os.ReadFile(path))[:ends[1]+sectorSize]
	expectTorn := func(how string, at int64, left []byte) {
		must(0, os.WriteFile(path, left, 0o600))
		if err := CheckLog(dir); err != nil || must(HasStrays(dir)) {
			t.Fatalf("%s at byte %d: %v", how, at, err)
		}
	}
	for at := ends[0]; at < ends[1]; at += 7 {
		expectTorn("the file ends", at, sound[:at])
		expectTorn("the write ends", at, slices.Concat(sound[:at], make([]byte, sectorSize)))
	}
	for at := int64(0); at < ends[1]; at += sectorSize {
		left := slices.Clone(sound)
		clear(left[max(at, ends[0]) : at+sectorSize])
		expectTorn("a sector is lost", at, left)
	}
}

// The brackets are a pattern to filepath.Glob.
func TestAWipedFileIsDamageAndAShortOneLeavesStrays(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "disk[1]")
	full := bytes.Repeat([]byte("x"), segmentSize)
	logOf(dir, full, full, []byte("last"))
	if err := CheckLog(dir); err != nil || must(HasStrays(dir)) {
		t.Fatalf("a sound log: %v", err)
	}
	second := must(LogFiles(dir))[1]
	must(0, os.WriteFile(second, make([]byte, must(os.Stat(second)).Size()), 0o600))
	if err := CheckLog(dir); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), second) {
		t.Errorf("a file of zeros, with another behind it: %v", err)
	}
	must(0, os.Truncate(second, 0))
	if err := CheckLog(dir); err != nil || !must(HasStrays(dir)) {
		t.Errorf("an empty file is an old disk, with strays behind it: %v", err)
	}
}

func TestACellThatIsPutBackAloneIsNoticed(t *testing.T) {
	dir := t.TempDir()
	stamp, path := Stamp(filepath.Join(dir, "stamp")), filepath.Join(dir, "cell")
	must(0, stamp.Renew())
	cell := must(OpenCell(path, new(string)))
	defer cell.Close()
	must(0, cell.Store("old"))
	old := must(os.ReadFile(path))
	time.Sleep(2 * stampSlack)
	must(0, cell.Store("new"))
	if stamp.WasPutBack(stamp.Time(), path) {
		t.Error("its own write is taken for a copy")
	}
	must(0, os.WriteFile(path, old, 0o600))
	if !stamp.WasPutBack(stamp.Time(), path) {
		t.Error("the copy went unnoticed")
	}
}

// Any of the last batch's sectors may be lost, and so may the file's new length.
func TestNoLossOfPowerLooksLikeDamage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	dir, after := t.TempDir(), t.TempDir()
	log := must(OpenLog(dir))
	defer log.Close()
	var durable int
	for next := uint64(1); next < 40; {
		var batch []*raft.Log
		for range 1 + random.IntN(4) {
			data := make([]byte, random.IntN(sectorSize))
			for i := range data {
				data[i] = []byte{0, 'x', escape, opensBatch, opensEntry, closesEntry}[random.IntN(6)]
			}
			batch, next = append(batch, &raft.Log{Index: next, Term: 1, Data: data}), next+1
		}
		must(0, log.StoreLogs(batch))
		end := int(log.tail().size())
		sound := must(os.ReadFile(log.tail().path))[:end+sectorSize]
		for range 20 {
			left := slices.Clone(sound)
			for at := durable / sectorSize * sectorSize; at < end; at += sectorSize {
				if random.IntN(2) == 0 {
					clear(left[max(at, durable) : at+sectorSize])
				}
			}
			if random.IntN(3) == 0 {
				left = left[:durable+random.IntN(end-durable)]
			}
			must(0, os.WriteFile(filepath.Join(after, "1"+segmentExt), left, 0o600))
			if err := CheckLog(after); err != nil {
				t.Fatal(err)
			}
		}
		durable = end
	}
}
