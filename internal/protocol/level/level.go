// Package level numbers the formats and rules that all nodes of a cluster share.
//
// A cluster is at one level, which the control servers keep in their log. Every node writes, sends
// and decides as that level says, even if its own release knows a higher one. So two releases can
// run side by side, and any node can go back, until an operator raises the level.
// Only a new epoch, which a restore or an override begins, can go back to an earlier one.
package level

// A Level is one set of formats and rules. A higher one has all the features of a lower one.
type Level uint8

// Code that differs between levels compares with one of these, never with Oldest or Highest, which move.
const (
	// L10 is the level of the first release.
	L10 Level = 10
	// L11 is the first level that a running cluster can be raised to. Its release is 87a1b11d.
	L11 Level = 11
	// L12 is not yet released. CHANGELOG.md lists what it adds.
	L12 Level = 12
)

// This release can run in a cluster at any level from Oldest to Highest. Oldest is that of the oldest
// stored data. Nodes have sessions only with this release and the previous one, whatever the level.
const (
	Oldest  = L10
	Highest = L12
)

// Supported reports whether this release can run in a cluster at the level.
func (l Level) Supported() bool { return Oldest <= l && l <= Highest }
