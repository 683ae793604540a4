package store

// An epoch begins whenever confirmed writes may have been given up: at a restore
// and at an override. It is the high half of Raft's term, so all that was
// stored or witnessed in an earlier one yields to it with no rule of its own.
const epochShift = 32

func epochOf(term uint64) uint64 { return term >> epochShift }

func firstTerm(epoch uint64) uint64 { return epoch << epochShift }
