package disk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"pgregory.net/rapid"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func entries(first, count, term uint64, size int) (list []*raft.Log) {
	for index := first; index < first+count; index++ {
		list = append(list, &raft.Log{Index: index, Term: term, Data: bytes.Repeat([]byte{byte(index + term)}, size)})
	}
	return list
}

func same(a raft.Log, b *raft.Log) bool {
	return a.Index == b.Index && a.Term == b.Term && bytes.Equal(a.Data, b.Data)
}

func TestLogAgreesWithASlice(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir := must(os.MkdirTemp(root, ""))
		log := must(OpenLog(dir))
		defer func() { log.Close(); os.RemoveAll(dir) }()
		var want []*raft.Log
		next, term := uint64(1), uint64(1)
		pick := func(t *rapid.T) int {
			if len(want) == 0 {
				t.Skip()
			}
			return rapid.IntRange(0, len(want)-1).Draw(t, "entry")
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				size := rapid.SampledFrom([]int{0, 10, 100, 1000, 10_000, segmentSize / 3}).Draw(t, "size")
				more := entries(next, rapid.Uint64Range(1, 4).Draw(t, "count"), term, size)
				must(0, log.StoreLogs(more))
				want, next = append(want, more...), next+uint64(len(more))
			},
			"compact": func(t *rapid.T) {
				i := pick(t)
				must(0, log.DeleteRange(want[0].Index, want[i].Index))
				want = want[i+1:]
			},
			"truncate": func(t *rapid.T) {
				i := pick(t)
				must(0, log.DeleteRange(want[i].Index, next-1))
				want, next, term = want[:i], want[i].Index, term+1
			},
			"reopen": func(t *rapid.T) {
				log.Close()
				log = must(OpenLog(dir))
				if len(want) > 0 { // compacted entries come back until their whole file goes
					must(0, log.DeleteRange(0, want[0].Index-1))
				}
			},
			"": func(t *rapid.T) {
				if !slices.EqualFunc(log.entries, want, same) {
					t.Fatalf("the log has %d entries, not the %d expected", len(log.entries), len(want))
				}
			},
		})
	})
}

func TestADamagedLogIsAShorterOne(t *testing.T) {
	dir, want := t.TempDir(), entries(1, 5, 1, 3)
	log := must(OpenLog(dir))
	must(0, log.StoreLogs(want))
	path, ends := log.tail().path, log.tail().ends
	log.Close()
	sound := must(os.ReadFile(path))[:ends[len(ends)-1]]
	for at := range sound {
		flipped := slices.Clone(sound)
		flipped[at] ^= 0x40
		for _, damaged := range [][]byte{flipped, sound[:at]} {
			must(0, os.WriteFile(path, damaged, 0o600))
			if err := CheckLog(dir); errors.Is(err, ErrDamaged) != (len(damaged) == len(sound)) {
				t.Fatalf("a file of %d bytes, changed at byte %d: %v", len(damaged), at, err)
			}
			log := must(OpenLog(dir))
			log.Close()
			if intact, _ := slices.BinarySearch(ends, int64(at)+1); !slices.EqualFunc(log.entries, want[:intact], same) {
				t.Fatalf("damage at byte %d left %d entries, not %d", at, len(log.entries), intact)
			}
		}
	}
}

func TestALossOfPowerIsNotDamage(t *testing.T) {
	dir := t.TempDir()
	log := must(OpenLog(dir))
	must(0, log.StoreLogs(entries(1, 12, 1, 333)))
	path, ends := log.tail().path, log.tail().ends
	log.Close()
	sound := must(os.ReadFile(path))[:16*sectorSize]
	for _, synced := range ends {
		for lost := range 1 << 6 { // any of the next sectors
			left := slices.Clone(sound)
			for i := range 6 {
				if from := (int(synced)/sectorSize + i) * sectorSize; lost>>i&1 == 1 {
					clear(left[max(from, int(synced)) : from+sectorSize])
				}
			}
			must(0, os.WriteFile(path, left, 0o600))
			if err := CheckLog(dir); err != nil {
				t.Fatalf("with sectors %06b after byte %d unwritten: %v", lost, synced, err)
			}
		}
	}
}

// The kernel does not keep a read from a write to the same page.
func TestACopyThatRacedAWriteIsNotDamage(t *testing.T) {
	dir := t.TempDir()
	log := must(OpenLog(dir))
	must(0, log.StoreLogs(entries(1, 4, 1, 150)))
	path, ends := log.tail().path, log.tail().ends
	log.Close()
	sound := must(os.ReadFile(path))[:2*sectorSize]
	for line := int(ends[0]) / cacheLine * cacheLine; line < int(ends[3]); line += cacheLine {
		copied := slices.Clone(sound)
		clear(copied[max(line, int(ends[0])) : line+cacheLine])
		must(0, os.WriteFile(path, copied, 0o600))
		if err := CheckLog(dir); err != nil {
			t.Errorf("with the line at byte %d read too early: %v", line, err)
		}
	}
}

func TestFilesOfDifferentHistoriesDoNotJoin(t *testing.T) {
	dir := t.TempDir()
	log := must(OpenLog(dir))
	must(0, log.StoreLogs(entries(1, 2, 1, segmentSize/2)))
	path := log.tail().path
	copied := must(os.ReadFile(path))
	must(0, log.DeleteRange(2, 2))
	must(0, log.StoreLogs(entries(2, 1, 2, segmentSize/2)))
	must(0, log.StoreLogs(entries(3, 1, 2, 1))) // in a second file
	log.Close()

	must(0, os.WriteFile(path, copied, 0o600))
	log = must(OpenLog(dir))
	defer log.Close()
	if _, last := log.Bounds(); last != 2 {
		t.Errorf("the log ends at %d", last)
	}
}

func TestCell(t *testing.T) {
	path, value := filepath.Join(t.TempDir(), "new", "cell"), ""
	cell := must(OpenCell(path, &value))
	must(0, cell.Store("a longer value"))
	must(0, cell.Store("kept"))
	if _, err := OpenCell(path, &value); err == nil {
		t.Error("it was opened twice")
	}
	cell.Close()
	if must(OpenCell(path, &value)).Close(); value != "kept" {
		t.Errorf("it has %q", value)
	}

	must(0, os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte("kept"), []byte("kelp"), 1), 0o600))
	value = ""
	if _, err := OpenCell(path, &value); !errors.Is(err, ErrDamaged) || value != "" {
		t.Errorf("damaged, it has %q: %v", value, err)
	}
}

func FuzzOpenLog(f *testing.F) {
	f.Add(appendEntry(nil, opensBatch, 0, &raft.Log{Index: 1, Data: []byte{0}}))
	f.Fuzz(func(t *testing.T, file []byte) {
		// Few inputs have a right checksum by luck, so each is also tried as a body.
		for _, segment := range [][]byte{file, appendEntry(nil, opensBatch, 0, &raft.Log{Index: 1, Data: file})} {
			dir := t.TempDir()
			must(0, os.WriteFile(filepath.Join(dir, "1"+segmentExt), segment, 0o600))
			CheckLog(dir)
			must(HasStrays(dir))
			must(OpenLog(dir)).Close()
		}
	})
}

func BenchmarkLog(b *testing.B) {
	for _, batch := range []uint64{1, 100} {
		b.Run(fmt.Sprint("batch=", batch), func(b *testing.B) {
			log := must(OpenLog(b.TempDir()))
			defer log.Close()
			var times []time.Duration
			for next := uint64(1); b.Loop(); next += batch {
				list, start := entries(next, batch, 1, 150), time.Now()
				must(0, log.StoreLogs(list))
				times = append(times, time.Since(start))
			}
			slices.Sort(times)
			b.ReportMetric(float64(times[len(times)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), "p99-µs")
		})
	}
}

func FuzzOpenCell(f *testing.F) {
	f.Add(appendFrame(nil, []byte(`{"term":7}`)))
	f.Fuzz(func(t *testing.T, file []byte) {
		for _, sector := range [][]byte{file, appendFrame(nil, file)} {
			path := filepath.Join(t.TempDir(), "cell")
			must(0, os.WriteFile(path, sector, 0o600))
			body, _ := unframe(sector)
			if cell, err := OpenCell(path, new(map[string]uint64)); err == nil {
				cell.Close()
			} else if body == nil && !errors.Is(err, ErrDamaged) {
				t.Errorf("a damaged cell should say so: %v", err)
			}
		}
	})
}

func TestZerosInWhatWasDurableAreDamage(t *testing.T) {
	dir := t.TempDir()
	log := must(OpenLog(dir))
	must(0, log.StoreLogs(entries(1, 6, 1, 333)))
	must(0, log.StoreLogs(entries(7, 3, 1, segmentSize/3)))
	path, ends := log.tail().path, log.tail().ends
	wipe := func(at int64) error {
		sound := must(os.ReadFile(path))
		defer os.WriteFile(path, sound, 0o600)
		wiped := slices.Clone(sound)
		clear(wiped[at/sectorSize*sectorSize:][:sectorSize])
		must(0, os.WriteFile(path, wiped, 0o600))
		if err := CheckCopiedLog(dir); err != nil {
			t.Errorf("a copy can have a hole at byte %d: %v", at, err)
		}
		return CheckLog(dir)
	}
	for _, at := range []int64{0, ends[1], ends[3]} {
		if !errors.Is(wipe(at), ErrDamaged) {
			t.Errorf("zeros at byte %d, before a later batch, pass for a torn write", at)
		}
	}
	must(0, wipe(ends[7])) // in the last batch
	must(0, log.StoreLogs(entries(10, 1, 1, 1)))
	if log.Close(); !errors.Is(wipe(ends[7]), ErrDamaged) {
		t.Error("zeros before a later file pass for a torn write")
	}
}

// The copy has read the first half of the sector before a write, and the rest after it.
func TestACopyThatRacedACellIsNotDamage(t *testing.T) {
	path, value := filepath.Join(t.TempDir(), "cell"), ""
	cell := must(OpenCell(path, &value))
	defer cell.Close()
	must(0, cell.Store("before"))
	for _, w := range cellWrites(appendFrame(nil, []byte(`"after!"`))) {
		old := must(os.ReadFile(path))
		must(cell.file.WriteAt(w.sector, w.offset))
		for half := range int64(20) {
			copied := must(os.ReadFile(path))
			copy(copied[w.offset:], old[w.offset:w.offset+half])
			must(0, os.WriteFile(path+".copy", copied, 0o600))
			if must(OpenCell(path+".copy", &value)).Close(); value != "before" && value != "after!" {
				t.Fatalf("it has %q", value)
			}
		}
	}
}
