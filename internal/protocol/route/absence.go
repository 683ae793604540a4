package route

// Absence is the log's latest decision on which hosts are absent. The API gives an absent host no VMs,
// a wait leaves it out, and other hosts take from it only the addresses that their tables have there.
//
// A decision takes no seq. It changes no route, and one that is lost is simply made again.
type Absence struct {
	Number uint64  // counts the decisions, from 1
	Hosts  HostSet // replaced, and never changed in place
}
