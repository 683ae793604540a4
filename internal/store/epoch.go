package store

import "errors"

// An epoch begins whenever confirmed writes may have been given up: at a restore
// and at an override. It is the high half of Raft's term, so all that was
// stored or witnessed in an earlier one yields to it with no rule of its own.
// The roster's version goes along.
const epochShift = 32

// EpochOf returns the epoch of a term, or of a roster's version.
func EpochOf(term uint64) uint64 { return term >> epochShift }

// FirstOf returns the first term of an epoch.
func FirstOf(epoch uint64) uint64 { return epoch << epochShift }

var errLaterEpoch = errors.New("a control server that is joining has begun a later epoch, and this one must follow it there")

var errGivenUp = errors.New("this server has writes that an override gave up while it was away. " +
	"Its log has been moved to " + asideDir + "/: start it again, and it will catch up")
