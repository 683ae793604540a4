package membership

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/writes"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store"
)

// An applicant is a node that wants a certificate, and has proved its key.
type applicant struct {
	roster.Member // its ID is zero unless it has joined before
	role          pki.Role
	key           *ecdsa.PublicKey
	keyHash       intent.Hash
}

// isMember reports whether the applicant is for the roster. Hosts and edges are registered in the intent.
func (a applicant) isMember() bool { return a.role == pki.Control || a.role == pki.Reflector }

// Join adds a node to the cluster, and signs its certificate. A refusal is an *api.Problem.
// Each step can be repeated, so a join that is cut short anywhere is finished by sending it again.
func (reg *Registrar) Join(ctx context.Context, by writes.Author, request api.JoinRequest) (*api.Joined, error) {
	a, problem := reg.parseApplicant(pki.Role(by.Token.Joins), request)
	if problem != nil {
		return nil, problem
	}
	if a.isMember() { // or else two rivals could both pass checkConflicts, and the loser would have to withdraw
		select {
		case reg.joinTurn <- struct{}{}:
			defer func() { <-reg.joinTurn }()
		case <-ctx.Done():
			return nil, replica.Overloaded("other members are joining")
		}
	}
	if problem := reg.auth.Confirm(ctx, by.Token); problem != nil {
		return nil, problem
	}
	if problem := cmp.Or(reg.checkConflicts(a), reg.checkEdge(a, by.Token)); problem != nil {
		return nil, problem
	}
	if a.role == pki.Reflector && reg.isReplaced(ctx) { // its notes would confirm writes that are then lost
		return nil, intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority,
			"a host shows that this control server has been replaced, as by a restore: ask one of the new servers for an invitation")
	}
	members, problem := reg.awaitEnrolment(ctx, by, &a)
	if problem != nil {
		return nil, problem
	}

	// Only a control server's certificate has an address. With one, any node could pose as the API there.
	var addresses []string
	joined := api.Joined{Roster: node.EncodeRoster(members)}
	if a.role == pki.Control {
		machine, _, _ := net.SplitHostPort(a.API)
		addresses = []string{machine}
		joined.AuthorityKey = string(reg.node.Authority.KeyPEM())
	}
	if a.role == pki.Control || a.role == pki.Host {
		joined.ProbeKey = reg.node.ProbeKey
	}
	if pod := reg.podOf(a); pod.Name != "" {
		joined.Pods = node.EncodePods(roster.Only(node.SignPod(reg.node.Authority, pod)))
	}
	cert, err := reg.node.Authority.Sign(pki.Identity{Role: a.role, Name: a.Name, ID: a.ID}, a.key, addresses...)
	if err != nil {
		return nil, err
	}
	joined.Certificate = string(pki.CertificatePEM(cert))
	reg.logger.Info("a node joined", "role", a.role, "name", a.Name, "id", a.ID, "address", a.Addr, "by", by.Token.Name)
	return &joined, nil
}

// parseApplicant checks all of a request that depends on no state.
func (reg *Registrar) parseApplicant(role pki.Role, r api.JoinRequest) (applicant, *api.Problem) {
	invalid := func(reason any) (applicant, *api.Problem) {
		return applicant{}, intent.Refusal(http.StatusUnprocessableEntity, api.CodeInvalid, "%v", reason)
	}
	if problem := intent.CheckName(string(role), r.Name); problem != nil {
		return applicant{}, problem
	}
	member, err := node.Member(role, r.Name, r.Address)
	if err != nil {
		return invalid(err)
	}
	csr, err := x509.ParseCertificateRequest(r.CSR)
	if err != nil || csr.CheckSignature() != nil {
		return invalid("the csr is not a certificate request that its own key has signed: let 'perch join' make one")
	}
	key, ok := csr.PublicKey.(*ecdsa.PublicKey)
	if !ok || key.Curve != elliptic.P256() {
		return invalid("the key is of the wrong kind: use ECDSA on P-256")
	}
	if r.Expired != "" {
		var id pki.Identity
		old, err := pki.ParseCertificate([]byte(r.Expired))
		if err == nil {
			id, err = reg.node.Authority.Recognize(old)
		}
		if err != nil || id.Role != role || id.Name != r.Name || !key.Equal(old.PublicKey) {
			return invalid("the old certificate is not this cluster's for that role, name and key: leave it out to join as a new node")
		}
		member.ID = id.ID
	}
	return applicant{member, role, key, sha256.Sum256(csr.RawSubjectPublicKeyInfo)}, nil
}

// checkConflicts refuses what the roster or a host's name rules out, before an invitation is spent on it.
func (reg *Registrar) checkConflicts(a applicant) *api.Problem {
	members, _ := reg.node.Roster()
	var repeat, isHost bool
	reg.machine.Read(func(state *intent.State) {
		repeat, isHost = state.Joined(string(a.role), a.Name, a.keyHash), state.HostID(a.Name) != 0
	})
	_, listed := members.Find(a.Name)
	_, _, isEdge := reg.pods().FindEdge(a.Name)
	switch {
	case a.isMember() && a.ID != 0 && !listed, a.isMember() && repeat && members.Removed(a.Name):
		return intent.NodeRemoved(a.Name)
	case a.ID != 0 || repeat:
		return nil
	case members.Controls.Index(a.Name) >= 0 || members.RemovedControls.Index(a.Name) >= 0:
		return intent.NameTaken("control server", a.Name)
	case listed || members.Removed(a.Name):
		return intent.NameTaken(string(pki.Reflector), a.Name)
	case isHost:
		return intent.NameTaken(string(pki.Host), a.Name)
	case isEdge:
		return intent.NameTaken(string(pki.Edge), a.Name)
	}
	for _, m := range slices.Concat(members.Controls, members.Reflectors) {
		if m.Addr == a.Addr {
			return intent.Refusal(http.StatusConflict, api.CodeExists,
				"%s has the address %s: use another or, if this machine replaces it, run 'perch member remove %[1]s' first", m.Name, m.Addr)
		}
	}
	if a.isMember() {
		if refusal := store.CheckAddition(members, a.role, a.Member); refusal != nil {
			return intent.Refusal(http.StatusConflict, api.CodeExists, "%v", refusal)
		}
	}
	return nil
}

type joinKey struct {
	token, key intent.Hash
	member     roster.Member
}

type enrolled struct {
	member  roster.Member
	members roster.Roster
}

// awaitEnrolment is enrol, which for a member may outlast the request.
func (reg *Registrar) awaitEnrolment(ctx context.Context, by writes.Author, a *applicant) (roster.Roster, *api.Problem) {
	if !a.isMember() {
		return reg.enrol(ctx, by, a)
	}
	own := *a
	done, problem := reg.joins.await(ctx, joinKey{by.Token.Hash, a.keyHash, a.Member}, func(ctx context.Context) (enrolled, *api.Problem) {
		members, problem := reg.enrol(ctx, by, &own)
		return enrolled{own.Member, members}, problem
	})
	a.Member = done.member
	return done.members, problem
}

// enrol spends the invitation, gives the applicant its id, and returns the roster for it.
func (reg *Registrar) enrol(ctx context.Context, by writes.Author, a *applicant) (roster.Roster, *api.Problem) {
	join := &intent.Join{Name: a.Name, Address: a.Addr, Key: a.keyHash, ID: a.ID}
	mayWithdraw := reg.machine.Level() >= level.L12 // read first, as a lower level keeps no record of repeats
	reply, err := reg.writer.Propose(ctx, by, intent.Command{Join: join})
	members, _ := reg.node.Roster()
	switch {
	case err != nil:
		return members, replica.WriteFailure(err)
	case reply.Problem != nil:
		return members, reply.Problem
	case a.role == pki.Host:
		a.ID = reply.Host.ID
		if reply.Host.Pod != "" {
			reg.machine.Await(ctx, reply.Seq) // if that fails, the host learns its pod from a reflector
		}
		return members, nil
	case a.role == pki.Edge:
		return members, reg.findEdge(ctx, a, reply.Seq)
	}
	asked := a.Member
	err = untilKnown(ctx, func() (err error) {
		a.Member, members, err = reg.log.AddMember(ctx, a.role, asked)
		return err
	})
	if refusal, ok := errors.AsType[store.Refusal](err); ok {
		if mayWithdraw { // a rival has come first, through another server
			join.Withdraw = true
			if _, err := reg.writer.Propose(ctx, by, intent.Command{Join: join}); err != nil {
				return members, replica.WriteFailure(store.ErrUnknown) // a refusal would say that nothing has changed
			}
		}
		return members, intent.Refusal(http.StatusConflict, api.CodeExists, "%v", refusal)
	} else if err != nil {
		return members, replica.WriteFailure(err)
	}
	return members, nil
}
