package disk

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A cell's bytes and its time of change do not reach the disk together. A death in the middle
// of a write can leave the old bytes with the new time, which is just what a copy looks like.
//
// So the owner first seals the cell: it says that these bytes are its own at this time. The
// seal is the file's time of access, which is kept with the time of change, and saved with it.
// Its milliseconds are the time, and the rest is a checksum of the bytes. A copy brings no
// seal, or an old one, or finds one that was made for other bytes.

// sealAttribute holds the seal where the time of access is not kept. It too is saved with the
// time of change. It is the second choice, as a file system may make each sync wait for it.
const sealAttribute = "user.perch.seal"

// sealLead puts a seal in the future, where reading the file does not replace it.
var sealLead = 5 * 365 * 24 * time.Hour

// coarsestTick is how far a file's time of change can lag behind the clock.
const coarsestTick = 10 * time.Millisecond

// seal reports whether the file system has kept the seal. If it keeps none,
// only the cell's twin tells a death in the middle of a write from a copy.
func (c *Cell) seal() bool {
	for range 3 { // this process may stand still after it has read the clock
		sum, err := sealSum(c.file)
		if err != nil || sum != c.own { // a copy may have been put back under this process
			return false
		}
		access := time.Now().Add(sealLead).Truncate(time.Millisecond).Add(sum)
		times := [2]unix.Timespec{unix.NsecToTimespec(access.UnixNano()), {Nsec: unix.UTIME_NOW}}
		// This is futimens: by now the path may lead to another disk.
		if _, _, errno := unix.Syscall6(unix.SYS_UTIMENSAT, c.file.Fd(), 0, uintptr(unsafe.Pointer(&times)), 0, 0, 0); errno != 0 {
			return false
		}
		if hasSeal(c.file) {
			return true
		}
	}
	changed, err := c.changed() // by the file system's own clock, however coarse or wrong that is
	if err != nil {
		return false
	}
	seal := binary.BigEndian.AppendUint64(nil, uint64(changed))
	seal = binary.BigEndian.AppendUint64(seal, uint64(c.own))
	return unix.Fsetxattr(int(c.file.Fd()), sealAttribute, seal, 0) == nil && hasSeal(c.file)
}

// isSealed reports whether a file is a cell whose last change was its owner's.
func isSealed(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return hasSeal(file)
}

// hasSeal reads the file first, so that it finds no seal where every read replaces it.
func hasSeal(file *os.File) bool {
	sum, err := sealSum(file)
	return err == nil && sealNames(file, sum)
}

// sealNames reports whether a file's seal is for the bytes with that sum, and has not run out.
func sealNames(file *os.File, sum time.Duration) bool {
	var stat syscall.Stat_t
	if syscall.Fstat(int(file.Fd()), &stat) != nil {
		return false
	}
	fits := func(made int64, of time.Duration) bool {
		return of == sum && time.Duration(stat.Ctim.Nano()-made).Abs() <= stampSlack
	}
	if access := stat.Atim.Nano(); fits(access-int64(sealLead), time.Duration(access)%time.Millisecond) {
		return true
	}
	var seal [16]byte
	n, _ := unix.Fgetxattr(int(file.Fd()), sealAttribute, seal[:])
	return n == len(seal) && fits(int64(binary.BigEndian.Uint64(seal[:])), time.Duration(binary.BigEndian.Uint64(seal[8:])))
}

func sealSum(file *os.File) (time.Duration, error) {
	var sector [sectorSize]byte
	if _, err := file.ReadAt(sector[:], 0); err != nil && err != io.EOF {
		return 0, err
	}
	return sumOf(sector[:]), nil
}

func sumOf(sector []byte) time.Duration {
	// Not the frames' own polynomial, with which their checksums could cancel out.
	return time.Duration(crc32.ChecksumIEEE(sector)) % time.Millisecond
}
