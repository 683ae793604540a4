package guard

// Seat says how far a server or a witness counts.
type Seat uint8

// A member passes through Half on its way in and on its way out, so two rosters
// in a row always share a view: see [Council].
const (
	Out Seat = iota
	Half
	Full
)

// views are the two ways to count: every seat from Half up, and from Full up.
var views = [...]Seat{Half, Full}

// Council is a roster as one server, its owner, counts it. At most one seat is
// Half, and every rule must hold both with that seat and without it. This is
// Raft's joint consensus, extended to the witnesses.
//
// A roster is an entry of the log, and is in force from the moment that it is
// stored. A leader appends one only when the last is final in its own term.
//
// Questions about members take a function of their place in these lists.
type Council struct {
	Own       Seat
	Servers   []Seat // the others
	Witnesses []Seat
}

// count returns how many seats something is true of, and how many the view has.
func count(seats []Seat, view Seat, is func(int) bool) (are, of int) {
	for i, seat := range seats {
		if seat >= view {
			of++
			if is(i) {
				are++
			}
		}
	}
	return are, of
}

func all(int) bool { return true }

// servers counts the owner among those that agree.
func (c Council) servers(view Seat, agrees func(int) bool) (are, of int) {
	are, of = count(c.Servers, view, agrees)
	if c.Own >= view {
		return are + 1, of + 1
	}
	return are, of
}

// Alone reports whether the owner is the only server that counts.
func (c Council) Alone() bool {
	_, others := count(c.Servers, Half, all)
	return others == 0
}

// Majority reports whether the owner and the servers that agree are one.
func (c Council) Majority(agrees func(server int) bool) bool {
	for _, view := range views {
		if are, of := c.servers(view, agrees); are < majority(of) {
			return false
		}
	}
	return true
}

func majority(servers int) int { return servers/2 + 1 }

// Unanimous reports whether so many servers agree that no witness is needed.
// That is all of them. But between one server and two even that is too few: the
// one, gone back to when it was alone, would ask nobody but the witnesses.
func (c Council) Unanimous(agrees func(server int) bool) bool {
	are, of := c.servers(Half, agrees)
	_, full := c.servers(Full, all)
	_, witnesses := count(c.Witnesses, Half, all)
	return are == of && !(of == 2 && full == 1 && witnesses > 0)
}

// notes returns how many of so many witnesses stand in for a server: more than half, so that
// any two sets of notes meet. Where there are none, none is needed, for no survey can rest on them.
func notes(witnesses int) int { return min(majority(witnesses), witnesses) }

// Witnessed reports whether so many witnesses have noted something that it is final
// with a majority of the servers. One of three would not do: if it and one server
// went back to snapshots, the rest could not tell that from a loss of power.
func (c Council) Witnessed(noted func(witness int) bool) bool { return c.notedBy(noted, notes) }

// Attested reports whether something that is final may be confirmed to a client: one
// witness has noted it, if there is any. What every server has is final without a
// note. But if most of them went back, nothing would make them wait for the rest.
func (c Council) Attested(noted func(witness int) bool) bool {
	return c.notedBy(noted, func(witnesses int) int { return min(witnesses, 1) })
}

func (c Council) notedBy(noted func(witness int) bool, needed func(witnesses int) int) bool {
	for _, view := range views {
		if are, of := count(c.Witnesses, view, noted); are < needed(of) {
			return false
		}
	}
	return true
}

// Works reports whether the owner could commit with only these members' help.
func (c Council) Works(serverUp, witnessUp func(int) bool) bool {
	return c.Unanimous(serverUp) || c.Majority(serverUp) && c.Witnessed(witnessUp)
}

// Confirms reports whether it could also confirm a write to a client.
func (c Council) Confirms(serverUp, witnessUp func(int) bool) bool {
	return c.Works(serverUp, witnessUp) && c.Attested(witnessUp)
}
