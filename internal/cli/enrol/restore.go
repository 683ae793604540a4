package enrol

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/backup"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/node/renew"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/store/witness"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// Restoration describes the control server that a backup is to become.
type Restoration struct {
	Options
	DataDir  string
	Settings string        // the client's file
	Roster   roster.Roster // another node's, which may be newer than the backup's
	Forget   []string      // reflectors that are gone for good

	// HostsSince is at least how many hosts have joined since the backup. Their ids
	// are not given out again. Any reflector that kept its disk knows this, and so
	// does any host that kept running, so it is needed only if there is neither.
	HostsSince uint32
	// KeepTokens leaves the backup's tokens good, even those that were revoked since. RevokeTokens
	// revokes them all. With neither, those stay good for which the reflectors vouch.
	KeepTokens, RevokeTokens bool
	// Reopen gives the backup's VMs the backup's security groups, even where those allow what has been closed since.
	Reopen bool
}

// Restored is the server that a backup has become.
type Restored struct {
	Node
	Epoch  route.Epoch    `json:"epoch"`
	Backup api.BackupInfo `json:"backup"`
	// Each token that was good in the backup is in one of these.
	KeptTokens    []string `json:"kept_tokens,omitempty"`
	RevokedTokens []string `json:"revoked_tokens,omitempty"`
	// Unvouched says why the reflectors cannot tell which were revoked since, if all are revoked for that reason.
	Unvouched string `json:"unvouched,omitempty"`
	// RemovedEdges are the backup's edges that have been removed since, and stay so.
	RemovedEdges []string `json:"removed_edges,omitempty"`
	intent.KeptClosed
	// MayReopen says why what has been closed since the backup may be open again, if that is so.
	MayReopen string `json:"may_reopen,omitempty"`
}

// Restore writes the directories of one control server, which takes the place
// of all the old ones in a new epoch. The reflectors and hosts stay.
func Restore(ctx context.Context, c *backup.Contents, o Restoration) (Restored, error) {
	self, err := o.member(pki.Control)
	if err == nil {
		err = cmp.Or(node.Unused(o.Dir), vacantData(o.DataDir), vacantSettings(o.Settings, c.Authority))
	}
	if err != nil {
		return Restored{}, err
	}
	if most := c.State.MostHostsToSkip(); o.HostsSince > most {
		return Restored{}, fmt.Errorf("--hosts-since %d would leave too few ids for hosts that join later, and none is ever used again. Nothing was changed: give %d or less", o.HostsSince, most)
	}
	credentials, err := c.Authority.Issue(pki.Identity{Role: pki.Control, Name: o.Name, ID: 1})
	if err != nil {
		return Restored{}, err
	}
	dialer := session.Dialer{Credentials: credentials, Once: true}
	last, err := lastRoster(ctx, dialer, c, o)
	if err != nil {
		return Restored{}, err
	}
	// Should a reflector have witnessed an epoch too short to reach the roster, the
	// new server finds that out as it starts, like any other with an old disk.
	epoch, err := epochAfter(max(uint64(c.State.Epoch()), store.EpochOf(last.Version)))
	if err != nil {
		return Restored{}, err
	}
	members, err := succeed(last, self, o.Forget, epoch)
	if err != nil {
		return Restored{}, err
	}
	keys := keysOf(ctx, dialer, members.Reflectors)
	noted, silent := notedBy(ctx, dialer, last.Reflectors) // before the tokens, so that no revocation falls between
	if silent = staying(silent, members); len(silent) > 0 {
		return Restored{}, fmt.Errorf("some reflectors have stopped answering (%s). Nothing was changed: try again", silent)
	}
	keep, doubt, err := tokensToKeep(ctx, dialer, c, last, o)
	if err != nil {
		return Restored{}, err
	}
	goneEdges, err := removedEdges(ctx, dialer, c.State.Pods(), members)
	if err != nil {
		return Restored{}, err
	}
	backupSeq := c.State.Seq()
	lostRules, rulesKnown, err := lostPortRules(ctx, dialer, backupSeq, members.Reflectors)
	if err != nil {
		return Restored{}, err
	}

	c.State.BeginRestoredEpoch(route.Epoch(epoch))
	c.State.NoteLostPorts(lostRules)
	c.State.ForgetEdges(goneEdges)
	c.State.SkipHosts(o.HostsSince)
	for name, key := range keys {
		c.State.TieKey(string(pki.Reflector), name, key)
	}
	made := Restored{Epoch: route.Epoch(epoch), Backup: c.BackupInfo, RemovedEdges: goneEdges}
	switch {
	case o.Reopen:
		made.MayReopen = "--reopen was given"
	case !rulesKnown:
		made.MayReopen = "no reflector knows the last rules"
	case c.State.Level() < level.L11:
		made.MayReopen = "the backup's level has no groups"
	default:
		made.KeptClosed = c.State.KeepClosed(lostRules)
	}
	made.KeptTokens, made.RevokedTokens = c.State.EndTokens(keep, time.Now())
	if doubt != nil {
		made.Unvouched = doubt.Error()
	}
	first, err := node.FirstControl(c.Authority, members, c.ProbeKey)
	if err == nil { // the label comes first, so that no other node can ever run on this data
		err = (&node.Dir{Credentials: first.Credentials}).Claim(o.DataDir)
	}
	if err != nil {
		return Restored{}, err
	}
	note := pending{ID: rand.Uint64(), Roster: last, Next: first.Roster, Noted: map[string]guard.Memory{}, Hosts: hostsOf(c)}
	for name, heard := range noted {
		note.Noted[name] = heard.Memory
	}
	if err = cmp.Or(store.Seed(o.DataDir, members, c.State.Snapshot()), note.write(o.DataDir), node.InheritAll(o.DataDir)); err == nil {
		made.Node, err = found(o.Dir, o.Settings, first)
	}
	if err != nil {
		return Restored{}, errors.Join(err, store.Unseed(o.DataDir), EndRestore(o.DataDir), node.Unclaim(o.DataDir))
	}
	if made.Run = "perch control"; o.Dir != node.DefaultDir || o.DataDir != node.DefaultDataDir {
		made.Run += " --node-dir " + o.Dir + " --data-dir " + o.DataDir
	}
	return made, nil
}

// epochAfter returns the epoch that a restore begins. It leaves one out, while there is room,
// as an override that no reflector and no host has seen may have begun that one.
func epochAfter(known uint64) (uint64, error) {
	if known >= uint64(route.MaxEpoch) {
		return 0, fmt.Errorf("this cluster has had all of its %d epochs: make a new one with 'perch init'", route.MaxEpoch)
	}
	return min(known+2, uint64(route.MaxEpoch)), nil
}

func vacantData(dir string) error {
	if files, _ := os.ReadDir(dir); slices.ContainsFunc(files, func(f os.DirEntry) bool { return f.Name() != "lost+found" }) {
		return fmt.Errorf("%s is not empty, and is left as it is: move it aside, or name another --data-dir", dir)
	}
	return node.Writable(dir, "--data-dir")
}

// lastRoster asks the reflectors who the members were at the end, and makes sure
// that no control server is left: a restore would take the fleet away from it.
func lastRoster(ctx context.Context, dialer session.Dialer, c *backup.Contents, o Restoration) (roster.Roster, error) {
	if o.Roster.Version > c.Roster.Version && node.VerifyRoster(dialer.Credentials, o.Roster) != nil {
		return roster.Roster{}, errors.New("the file given with --roster is not signed by this cluster's control servers. Nothing was changed: take it from another node")
	}
	newest := newer(c.Roster, o.Roster)
	for {
		asked := newest
		running, _, heard := askAll(ctx, dialer, asked.Controls, pki.Control, store.Protocol)
		if len(running) > 0 {
			return heard, fmt.Errorf("the cluster still has control servers that run (%s), and a restore would give up all that was saved since the backup. "+
				"Nothing was changed: see 'perch status', or stop them first", running)
		}
		// Those that are still joining too, as old servers that are cut off with one would let it count.
		_, silent, heard := askAll(ctx, dialer, asked.Reflectors, pki.Reflector, witness.Protocol)
		// An earlier restore may have forgotten all that answer. Then only hosts know of its epoch.
		fromHosts, _ := renew.PollHosts(ctx, hostsOf(c), asked.Version, c.ProbeKey, dialer.Credentials)
		if newest = newer(asked, newer(heard, fromHosts)); newest.Version > asked.Version {
			continue
		}
		if silent = slices.DeleteFunc(silent, func(m roster.Member) bool { return slices.Contains(o.Forget, m.Name) }); len(silent) > 0 {
			return newest, fmt.Errorf("some reflectors do not answer, or give a roster that is not signed (%s), and may know of a later epoch. Nothing was changed: start them, "+
				"or name those that are gone for good with --forget. If they were replaced since the backup, give any host's roster.json with --roster", silent)
		}
		return newest, nil
	}
}

// keysOf returns the hash of the key of each reflector that answers. By that, one that loses its certificate can join again.
func keysOf(ctx context.Context, dialer session.Dialer, reflectors roster.Members) map[string]intent.Hash {
	keys := map[string]intent.Hash{}
	for _, m := range reflectors {
		if conn, err := dialer.Dial(ctx, m, pki.Reflector, witness.Protocol); err == nil {
			keys[m.Name] = sha256.Sum256(session.PeerCertificate(conn).RawSubjectPublicKeyInfo)
			conn.Close()
		}
	}
	return keys
}

func hostsOf(c *backup.Contents) (hosts []netip.AddrPort) {
	for _, h := range c.State.Registrations() {
		hosts = append(hosts, h.Address)
	}
	return hosts
}

func askAll(ctx context.Context, dialer session.Dialer, members roster.Members, role pki.Role, protocol string) (answered, silent roster.Members, newest roster.Roster) {
	rosters, errs := make([]roster.Roster, len(members)), make([]error, len(members))
	var askers sync.WaitGroup
	for i, m := range members {
		askers.Go(func() { rosters[i], errs[i] = link.AskRoster(ctx, dialer, m, role, protocol) })
	}
	askers.Wait()
	for i, m := range members {
		if errs[i] != nil {
			silent = append(silent, m)
		} else {
			answered, newest = append(answered, m), newer(newest, rosters[i])
		}
	}
	return answered, silent, newest
}

func newer(a, b roster.Roster) roster.Roster {
	if b.Version > a.Version {
		return b
	}
	return a
}

// succeed returns the first roster of an epoch. Every earlier control server is
// removed in it, so one that comes back is refused.
func succeed(last roster.Roster, self roster.Member, forget []string, epoch uint64) (roster.Roster, error) {
	if _, taken := last.Find(self.Name); taken || last.Removed(self.Name) {
		return last, fmt.Errorf("the cluster has had a member named %s, and a name is not used twice: give another --name", self.Name)
	}
	for _, name := range forget {
		if last.Reflectors.Index(name) < 0 && last.RemovedReflectors.Index(name) < 0 {
			return last, fmt.Errorf("there is no reflector named %s to forget: there are %s", name, last.Reflectors)
		}
	}
	next := roster.Roster{Version: store.FirstOf(epoch), RemovedControls: last.RemovedControls, RemovedReflectors: last.RemovedReflectors}
	for _, m := range last.Controls {
		m.State = roster.Full
		next.RemovedControls = append(next.RemovedControls, m)
	}
	for _, m := range last.Reflectors {
		if m.State != roster.Joining {
			m.State = roster.Full
		}
		if slices.Contains(forget, m.Name) {
			m.State = roster.Full
			next.RemovedReflectors = append(next.RemovedReflectors, m)
		} else {
			next.Reflectors = append(next.Reflectors, m)
		}
	}
	for _, m := range next.RemovedControls {
		self.ID = max(self.ID, m.ID+1)
	}
	next.Controls = roster.Members{self}
	return next, nil
}
