package roster

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file says who the edges are, and which hosts each may carry. They are apart from
// the Roster, which every host holds whole, and which agents of level 10 must be able to check.

const (
	// MaxEdges bounds a cluster's edges, and MaxPods its pods.
	MaxEdges = 4096
	MaxPods  = 1024

	// LeaveGrace is how long a host that has left a pod may still use its edges. It opens its new sessions meanwhile.
	LeaveGrace = 10 * time.Second
)

// An Edge carries the sessions of one pod's hosts to one reflector. None of its fields ever changes.
type Edge struct {
	Name      string `json:"name"`      // as in its certificate
	ID        uint32 `json:"id"`        // likewise; no id is used twice
	Addr      string `json:"address"`   // host:port, for hosts
	Reflector string `json:"reflector"` // by name, which is never used twice
}

// Member returns what is needed to dial the edge.
func (e Edge) Member() Member { return Member{Name: e.Name, ID: e.ID, Addr: e.Addr} }

// A Pod is a signed statement that, at some version, these hosts were to use these edges. It is never changed in place.
//
// The hosts that are in no pod have such a statement too, with no name and no edges. A change to a host's pod
// gives its new statement a higher version than all before. So a host needs one rule: the newest that lists it counts.
type Pod struct {
	Name    string `json:"name"`
	Version uint64 `json:"version"`
	Edges   []Edge `json:"edges"` // at most one for each reflector
	Hosts   IDs    `json:"hosts"`

	// Signature is made with the authority's key, over Statement. A pod in the log has none.
	Signature []byte `json:"signature,omitempty"`
}

// Statement returns the bytes that are signed: every field but the signature.
func (p Pod) Statement() []byte {
	p.Signature = nil
	p.Edges = append([]Edge{}, p.Edges...) // an empty list can come back from its travels as nil
	text, _ := json.Marshal(p)             // it has only strings and numbers
	return text
}

// EdgesDigest stands for the pod's edges, which is all that its hosts act on. It is zero if there are none.
func (p Pod) EdgesDigest() uint64 {
	if len(p.Edges) == 0 {
		return 0
	}
	text, _ := json.Marshal(p.Edges) // as in Statement
	sum := sha256.Sum256(text)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// EdgeFor returns the pod's edge for the reflector with that name.
func (p Pod) EdgeFor(reflector string) (Edge, bool) {
	return p.findEdge(func(e Edge) bool { return e.Reflector == reflector })
}

// EdgeWithID returns the pod's edge that has an id.
func (p Pod) EdgeWithID(id uint32) (Edge, bool) {
	return p.findEdge(func(e Edge) bool { return e.ID == id })
}

func (p Pod) findEdge(match func(Edge) bool) (Edge, bool) {
	if i := slices.IndexFunc(p.Edges, match); i >= 0 {
		return p.Edges[i], true
	}
	return Edge{}, false
}

// Check reports what would keep a node from using the pod.
func (p Pod) Check() error {
	for _, e := range p.Edges {
		if _, _, err := net.SplitHostPort(e.Addr); err != nil || e.Name == "" || e.ID == 0 || e.Reflector == "" {
			return fmt.Errorf("the edge %q needs a name, an id, a reflector, and an address written as host:port", e.Name)
		}
	}
	if !p.Hosts.Valid() {
		return fmt.Errorf("the hosts of pod %q are not in order", p.Name)
	}
	return nil
}

// Pods lists pods in order of name. It is never changed in place.
type Pods struct {
	// Version is the highest of any pod's, and a higher one replaces a lower one. It is zero while there has been no pod.
	Version uint64 `json:"version"`
	Pods    []Pod  `json:"pods"`
	// Removed is only in a reflector's list. It has the ids of the edges whose removal that reflector has seen: see Succeeding.
	Removed IDs `json:"removed_edges,omitempty"`
	// Lost is likewise, and has the edges that a new epoch has left out.
	Lost IDs `json:"lost_edges,omitempty"`
}

// Succeeding returns the list as a reflector keeps it in place of an older one. No edge's id is used twice, so one that
// has been removed stays so, even if an override lists it again. An edge that only a new epoch lacks was lost, and not removed.
func (ps Pods) Succeeding(old Pods) Pods {
	ps.Removed = merge(slices.Concat(ps.Removed, old.Removed))
	ps.Lost = merge(slices.Concat(ps.Lost, old.Lost))
	gone := &ps.Removed
	if route.Seq(ps.Version).Epoch() != route.Seq(old.Version).Epoch() {
		gone = &ps.Lost
	}
	for _, was := range old.Pods {
		var now Pod
		if i, found := ps.Index(was.Name); found {
			now = ps.Pods[i]
		}
		for _, e := range was.Edges {
			if _, stays := now.EdgeWithID(e.ID); !stays {
				*gone = gone.With(route.HostID(e.ID))
			}
		}
	}
	return ps
}

// Only returns the list that an edge or a host keeps: its own pod.
func Only(p Pod) Pods { return Pods{Version: p.Version, Pods: []Pod{p}} }

// Index returns the position of the pod with a name, or where it would go.
func (ps Pods) Index(name string) (i int, found bool) {
	return slices.BinarySearchFunc(ps.Pods, name, func(p Pod, name string) int { return strings.Compare(p.Name, name) })
}

// IndexOf returns the position of the statement that lists a host, or -1.
func (ps Pods) IndexOf(host route.HostID) int {
	for i := range ps.Pods {
		if ps.Pods[i].Hosts.Has(host) {
			return i
		}
	}
	return -1
}

// Of returns the statement that lists a host. Its name is empty if the host is in no pod.
func (ps Pods) Of(host route.HostID) Pod {
	if i := ps.IndexOf(host); i >= 0 {
		return ps.Pods[i]
	}
	return Pod{}
}

// FindEdge returns the edge with a name, and its pod.
func (ps Pods) FindEdge(name string) (Pod, Edge, bool) {
	for _, p := range ps.Pods {
		if e, ok := p.findEdge(func(e Edge) bool { return e.Name == name }); ok {
			return p, e, true
		}
	}
	return Pod{}, Edge{}, false
}

// Admit returns the pod and the entry of the edge that has proved a name and an id to a reflector.
// The edge may carry the pod's hosts, and no other. The error is for the logs of both.
func (ps Pods) Admit(name string, id uint32, reflector string) (Pod, Edge, error) {
	p, e, listed := ps.FindEdge(name)
	if !listed || e.ID != id || ps.Removed.Has(route.HostID(id)) {
		return Pod{}, Edge{}, fmt.Errorf("%s knows no edge %s with id %d: if 'perch edge list' lacks it too, delete its node directory and join it afresh", reflector, name, id)
	}
	if e.Reflector != reflector {
		return Pod{}, Edge{}, fmt.Errorf("the edge %s serves %s, and not %s", name, e.Reflector, reflector)
	}
	return p, e, nil
}

// WithDirect returns the list with the statement for the hosts that are in no pod, which it must lack.
func (ps Pods) WithDirect() Pods {
	var inPods []Range
	for _, p := range ps.Pods {
		inPods = append(inPods, p.Hosts...)
	}
	direct := Pod{Version: ps.Version, Hosts: merge(inPods).complement()}
	return Pods{Version: ps.Version, Pods: slices.Concat([]Pod{direct}, ps.Pods)}
}

// Check reports what would keep a node from using the list.
func (ps Pods) Check() error {
	for _, p := range ps.Pods {
		if err := p.Check(); err != nil {
			return err
		}
	}
	return nil
}
