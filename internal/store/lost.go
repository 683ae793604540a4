package store

import "errors"

var errOverrideRequested = errors.New("the operator has asked for an override")

// lostEpoch returns the latest epoch in which confirmed commands are known to have been lost.
func (s *Store) lostEpoch() (epoch uint64, lost bool) {
	if s.lost == nil {
		return 0, false
	}
	return s.lost()
}

// awaitOverride lets the operator override a cluster whose log works, but is known
// to lack confirmed commands. It stops the node, and the next one finds the request.
func (n *node) awaitOverride() {
	for sleep(n.ctx, watchEvery) {
		_, lost := n.store.lostEpoch()
		if (lost || n.forks.lacksWrites()) && overrideRequested(n.store.dir) {
			n.stop(errOverrideRequested)
		}
	}
}
