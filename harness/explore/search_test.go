package explore

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// -deep is off by default. It explores 131,937,295 states of routes in place of 3,875,146, and one rule of
// liveness is tried only with it. It is off as it took 15 minutes on 2 busy cores. Turn it on after a change to
// routing or liveness. See journal/every-state.md.
var deep = flag.Bool("deep", false, "also explore the worlds that take minutes")

// mostWorkers bounds the memory, of which a deep world takes some gigabytes.
const mostWorkers = 4

type bounded interface {
	fmt.Stringer
	explore() result
}

// exploreAll expects nothing to be wrong in any world. It takes them in order, a few at once.
// One story is enough, so after that it begins no other.
func exploreAll[W bounded](t *testing.T, worlds []W) {
	var next, states atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), mostWorkers) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(worlds)) && !t.Failed(); i = next.Add(1) - 1 {
				t.Run(worlds[i].String(), func(t *testing.T) {
					found := worlds[i].explore()
					states.Add(int64(found.states))
					t.Logf("%d states", found.states)
					if found.broken != "" {
						t.Errorf("broken: %s\n%s", found.broken, found.story)
					}
				})
			}
		})
	}
	workers.Wait()
	t.Logf("%d states in %d worlds", states.Load(), len(worlds))
}

// A world is a set of states, and the steps between them.
type world[S any] interface {
	start() S
	// next visits every state that one step leads to. It may visit s itself.
	next(s *S, visit func(step, *S))
	// hash is the same for states that differ only in which reflector is which.
	hash(s *S) uint64
	// atRest judges a state that no certain step changes. It returns "" if all is well.
	atRest(s *S) string
	// describe says what a step did, beyond its name.
	describe(from, to *S) string
}

// A step is one thing that happens.
type step struct {
	format string // takes the arguments by index, as in %[1]d
	args   [3]int
	// certain is set for a step that a healthy cluster takes sooner or later.
	certain bool
	broken  string // the invariant that it breaks, if any
}

func may(format string, args ...int) step {
	s := step{format: format}
	copy(s.args[:], args)
	return s
}

func must(format string, args ...int) step {
	s := may(format, args...)
	s.certain = true
	return s
}

func (s step) String() string {
	if !strings.Contains(s.format, "%") {
		return s.format
	}
	return fmt.Sprintf(s.format, s.args[0], s.args[1], s.args[2])
}

// A result is what a search found.
type result struct {
	states int
	broken string
	story  string
}

const neverRests = "the cluster never comes to rest"

// A search goes breadth first. It tells states apart by a 64-bit hash.
type search[S any] struct {
	world   world[S]
	indexes map[uint64]int32
	hashes  []uint64
	parents []int32
	// towardsRest has, for each state, where one of its certain steps leads, or else the state itself.
	towardsRest []int32
}

// explore visits every state of a world, or stops at the nearest that is wrong.
func explore[S any](w world[S]) result {
	x := &search[S]{world: w, indexes: map[uint64]int32{}}
	frontier := []S{w.start()}
	x.add(w.hash(&frontier[0]), 0)
	for at := int32(0); len(frontier) > 0; {
		var further []S
		for i := range frontier {
			broken, inStep := x.expand(at, &frontier[i], &further)
			if broken != "" {
				return result{len(x.hashes), broken, x.story(at, inStep)}
			}
			at++
		}
		frontier = further
	}
	if at, found := x.findCycle(); found {
		return result{len(x.hashes), neverRests, x.story(at, false)}
	}
	return result{states: len(x.hashes)}
}

func (x *search[S]) add(hash uint64, parent int32) int32 {
	index := int32(len(x.hashes))
	x.indexes[hash] = index
	x.hashes = append(x.hashes, hash)
	x.parents = append(x.parents, parent)
	x.towardsRest = append(x.towardsRest, index)
	return index
}

// expand adds the new states that follow s to further. It returns the invariant that
// is broken, if any, and whether by a step from s or by s itself.
func (x *search[S]) expand(at int32, s *S, further *[]S) (broken string, inStep bool) {
	x.world.next(s, func(did step, to *S) {
		if broken == "" {
			broken = did.broken
		}
		hash := x.world.hash(to)
		index, seen := x.indexes[hash]
		if !seen {
			index = x.add(hash, at)
			*further = append(*further, *to)
		}
		if did.certain && x.towardsRest[at] == at {
			x.towardsRest[at] = index
		}
	})
	if broken == "" && x.towardsRest[at] == at {
		return x.world.atRest(s), false
	}
	return broken, true
}

// findCycle looks for a state from which certain steps go round for ever.
func (x *search[S]) findCycle() (at int32, found bool) {
	walkOf := make([]int32, len(x.hashes)) // one more than the state whose walk came here first
	for first := range int32(len(walkOf)) {
		for at = first; walkOf[at] == 0; at = x.towardsRest[at] {
			walkOf[at] = first + 1
		}
		if walkOf[at] == first+1 && x.towardsRest[at] != at {
			return at, true
		}
	}
	return 0, false
}

// story plays the steps to a state again and, if asked, the one that breaks an invariant there.
func (x *search[S]) story(to int32, andBreak bool) string {
	var path []uint64
	for at := to; at != 0; at = x.parents[at] {
		path = append(path, x.hashes[at])
	}
	var lines []string
	s := x.world.start()
	play := func(wanted func(step, *S) bool) {
		from, played := s, false
		x.world.next(&from, func(did step, to *S) {
			if !played && wanted(did, to) {
				played = true
				s = *to
				lines = append(lines, did.String()+x.world.describe(&from, to))
			}
		})
	}
	for _, hash := range slices.Backward(path) {
		play(func(_ step, to *S) bool { return x.world.hash(to) == hash })
	}
	if andBreak {
		play(func(did step, _ *S) bool { return did.broken != "" })
	}
	return joinRepeats(lines)
}

// joinRepeats writes a run of equal lines once, with their number.
func joinRepeats(lines []string) string {
	var b strings.Builder
	for len(lines) > 0 {
		n := 1
		for n < len(lines) && lines[n] == lines[0] {
			n++
		}
		b.WriteString(lines[0])
		if n > 1 {
			fmt.Fprintf(&b, " (%d times)", n)
		}
		b.WriteString("\n")
		lines = lines[n:]
	}
	return b.String()
}
