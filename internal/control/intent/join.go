package intent

import (
	"cmp"
	"maps"
	"net/http"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A Join redeems the invitation that is its command's author. It ties a name to
// a key, so the same key may ask again and no other ever can. It also registers
// a host or an edge; the roster of the other nodes is the store's.
type Join struct {
	Name    string
	Address string // a host's or an edge's, with its port
	Key     Hash   // of the node's public key, which it has proved to be its own
	// ID is zero unless the node has shown a certificate for this name, role and
	// key, and only wants it signed again.
	ID uint32
	// Withdraw undoes a member's join that the roster has refused: the invitation and the name are free again.
	Withdraw bool
}

// A nodeName is a role, a slash and a name.
type nodeName string

const hostRole = "host"

func nameOf(role, name string) nodeName { return nodeName(role + "/" + name) }

// repeatOf is the name under which a member's key is tied a second time, once it has repeated its join.
func repeatOf(node nodeName) nodeName { return "repeated/" + node }

// Joined reports whether a name is tied to a key.
func (s *State) Joined(role, name string, key Hash) bool {
	return s.nodeKeys[nameOf(role, name)] == key
}

// TieKey ties a name to a key, as a join does, unless it has one. It is for a restore, which keeps reflectors whose joins the backup lacks.
func (s *State) TieKey(role, name string, key Hash) {
	if node := nameOf(role, name); s.nodeKeys[node] == (Hash{}) {
		s.nodeKeys[node] = key
	}
}

// join returns a host's registration, or nil for any other node.
func (s *State) join(j Join, shareBits uint8) (*api.Registration, *api.Problem) {
	invitation := s.author.Token
	role := invitation.Joins
	known := j.ID != 0 || s.Joined(role, j.Name, j.Key)
	forOne := role != hostRole || invitation.Node != ""
	switch {
	case invitation.Role != api.Invited:
		return nil, invitation.Forbidden()
	case j.Withdraw:
		s.withdraw(j, invitation)
		return nil, nil
	case invitation.Node != "" && invitation.Node != j.Name:
		return nil, Refusal(http.StatusForbidden, api.CodeForbidden, "the invitation is for %s alone: join under that name, or ask for another", invitation.Node)
	case invitation.usedBy != Hash{} && (invitation.usedBy != j.Key || !known):
		return nil, Refusal(http.StatusForbidden, api.CodeForbidden, "the invitation was for one node, and has been used: ask for another, from 'perch invite %s'", role)
	case !known && (s.nodeKeys[nameOf(role, j.Name)] != Hash{} || role == hostRole && s.HostID(j.Name) != 0 || role == edgeRole && s.hasEdge(j.Name)):
		return nil, NameTaken(role, j.Name)
	}

	var registration *api.Registration
	if problem := CheckName(role, j.Name); problem != nil {
		return nil, problem
	} else if role == hostRole {
		r, problem := s.joinHost(j, invitation.Pod, shareBits)
		if problem != nil {
			return nil, problem
		}
		registration = new(s.registration(s.hostWithID(r.host)))
	} else if role == edgeRole {
		if _, problem := s.joinEdge(j, invitation); problem != nil {
			return nil, problem
		}
	}
	s.nodeKeys[nameOf(role, j.Name)] = j.Key
	if known && isMemberRole(role) && s.level >= level.L12 {
		s.nodeKeys[repeatOf(nameOf(role, j.Name))] = j.Key
	}
	if forOne {
		s.markUsed(invitation, j.Key)
	}
	return registration, nil
}

func isMemberRole(role string) bool { return role != hostRole && role != edgeRole }

// withdraw leaves a join that has been repeated, for the roster may take that other request.
func (s *State) withdraw(j Join, invitation *Token) {
	role := invitation.Joins
	node := nameOf(role, j.Name)
	if isMemberRole(role) && invitation.usedBy == j.Key && s.nodeKeys[node] == j.Key && s.nodeKeys[repeatOf(node)] != j.Key {
		delete(s.nodeKeys, node)
		s.markUsed(invitation, Hash{})
	}
}

func (s *State) markUsed(invitation *Token, by Hash) {
	used := *invitation
	used.usedBy = by
	tokens := slices.Clone(s.keyring.tokens)
	tokens[slices.Index(tokens, invitation)] = &used
	s.keyring = s.keyring.with(tokens)
}

func (s *State) joinHost(j Join, pod string, shareBits uint8) (receipt, *api.Problem) {
	id := s.HostID(j.Name)
	if j.ID != 0 && j.ID != uint32(id) {
		return receipt{}, NodeRemoved(j.Name)
	} else if id == 0 && s.hostIDs.next() > route.MaxHost {
		return receipt{}, conflict(api.CodeFull, "host id %d has been used, and there is none higher: start another cluster", route.MaxHost)
	}
	if id != 0 { // one that joins again stays where it is
		pod = ""
	}
	id = cmp.Or(id, s.hostIDs.next())
	if problem := checkHost(uint32(id), j.Address); problem != nil {
		return receipt{}, problem
	}
	s.fixShareBits(shareBits)
	return s.putHostInPod(j.Name, id, netip.MustParseAddrPort(j.Address), pod)
}

// NameTaken refuses a name that a node of that role has, or had.
func NameTaken(role, name string) *api.Problem {
	if role == edgeRole {
		return conflict(api.CodeExists, "there is an edge named %s: use another name or, if this machine replaces it, run 'perch edge remove %[1]s' first", name)
	}
	if role == hostRole {
		return conflict(api.CodeExists, "there is a host named %s: use another name or, if this machine replaces it, run 'perch host remove %[1]s' first", name)
	}
	return conflict(api.CodeExists, "%s is or was the name of a %s, and those are never used twice: use another name", name, role)
}

// NodeRemoved refuses the certificate of a node that is not part of the cluster.
func NodeRemoved(name string) *api.Problem {
	return Refusal(http.StatusForbidden, api.CodeForbidden, "%s has been removed from the cluster: delete its node directory, and join it afresh", name)
}

func (c *coder) join(j *Join) {
	text(c, &j.Name)
	text(c, &j.Address)
	c.hash(&j.Key)
	number(c, &j.ID)
	if c.since(level.L12, j.Withdraw) {
		c.bool(&j.Withdraw)
	}
}

func (c *coder) nodeKeys(keys map[nodeName]Hash) {
	names := slices.Sorted(maps.Keys(keys))
	list(c, &names, func(c *coder, name *nodeName) {
		key := keys[*name]
		text(c, name)
		if c.hash(&key); c.reading {
			keys[*name] = key
		}
	})
}
