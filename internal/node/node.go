// Package node is the directory that says who a node is, and whom it belongs
// with. It is apart from the data directory, which a node can do without.
package node

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// Where a node keeps its files, unless it is told otherwise.
const (
	DefaultDir     = "/var/lib/perch/node"
	DefaultDataDir = "/var/lib/perch/data"
)

// The files of a node's directory, besides those of package pki.
const (
	RosterFile     = "roster.json"
	PodsFile       = "pods.json"          // an edge needs it; reflectors and hosts write it, and can do without
	ProbeKeyFile   = "probe.key"          // in hex; not on reflectors or edges
	FirstTokenFile = "first-token.sha256" // on control servers, if at all: the hash of an admin's token
	TokensFile     = "tokens.cache"       // a control server writes it, and can do without
	StartedFile    = "started"            // empty; a control server writes it once it has been part of a cluster
	AddressFile    = "address"            // where a host takes packets
	EditsFile      = "edits.json"         // a host's last checkpoint, which it can do without
)

// ErrRemoved ends a control server, reflector or edge that can never run again.
var ErrRemoved = errors.New("removed from the cluster")

// Dir is a node's directory. It is safe for concurrent use.
type Dir struct {
	Path string
	*pki.Credentials
	ProbeKey []byte
	// Address is where other nodes reach this one, as host:port.
	Address string
	// Authority is nil but on control servers.
	Authority *pki.Authority

	reflector roster.Member // an edge's

	podsUnread error  // why a reflector or a host has started without the PodsFile that it has
	podsSaved  uint64 // the version on disk, once this process has written one; guarded by saving

	saving sync.Mutex // held across I/O, so that nobody who reads the roster waits for the disk

	onDisk atomic.Pointer[time.Time] // when the saved certificate ends; nil if that is the one in use

	mu      sync.Mutex
	roster  roster.Roster
	changed chan struct{} // closed when roster is replaced; nil until it is asked for

	pods        roster.Pods
	podsChanged chan struct{} // as changed is for roster
}

// Expires returns when the certificate that a restart would find ends.
func (d *Dir) Expires() time.Time {
	if ends := d.onDisk.Load(); ends != nil {
		return *ends
	}
	return d.Credentials.Expires()
}

// Unsaved reports whether a restart would lose the certificate that is in use.
func (d *Dir) Unsaved() bool { return d.onDisk.Load() != nil }

// SaveCertificate writes the certificate that is in use over one that ends at a given time.
func (d *Dir) SaveCertificate(oldEnds time.Time) error {
	err := WriteFile(filepath.Join(d.Path, pki.CertificateFile), pki.CertificatePEM(d.Certificate().Leaf))
	if d.onDisk.Store(&oldEnds); err == nil {
		d.onDisk.Store(nil)
	}
	return err
}

// Open reads the directory of a node, which must have that role.
func Open(path string, role pki.Role) (*Dir, error) {
	d, err := OpenEvenIfExpired(path, role)
	if err != nil || role == pki.Control { // a control server can sign its own certificate
		return d, err
	}
	if err := d.Expired(); err != nil {
		return nil, err
	}
	return d, nil
}

// OpenEvenIfExpired is Open for work that opens no connection, and so must not depend on the machine's clock.
func OpenEvenIfExpired(path string, role pki.Role) (d *Dir, err error) {
	if _, err := os.Stat(filepath.Join(path, pki.CertificateFile)); errors.Is(err, os.ErrNotExist) {
		if err := lostCertificate(path); err != nil {
			return nil, err
		}
		return nil, fmt.Errorf("%s holds no node: run 'perch init' or 'perch join' first, or name another --node-dir", path)
	} else if errors.Is(err, os.ErrPermission) {
		return nil, fmt.Errorf("%s is another user's: run the node as that user, or give it the directory with 'chown -R'", path)
	}
	d = &Dir{Path: path}
	if d.Credentials, err = pki.Load(path); err != nil {
		return nil, fmt.Errorf("%w\nPut that file back. If it is lost, remove the node from the cluster, delete its directories, and join this machine afresh", err)
	}
	if d.Role != role {
		return nil, fmt.Errorf("%s belongs to the %s %s, and not to a %s: run '%s', or name another --node-dir",
			path, d.Role.Noun(), d.Name, role.Noun(), d.Role.Program())
	}
	if role == pki.Control {
		if d.Authority, err = pki.LoadAuthority(path); err != nil {
			return nil, err
		}
	}
	err = d.read(RosterFile, func(text string) (err error) {
		d.roster, err = decodeRoster([]byte(text))
		return err
	})
	if err == nil && role != pki.Control {
		err = d.loadPods()
	}
	if role == pki.Edge {
		return d, err
	}
	if self, ok := d.roster.Find(d.Name); ok && role != pki.Host {
		d.Address = self.Addr
	} else if role == pki.Host {
		err = errors.Join(err, d.read(AddressFile, func(text string) error { d.Address = text; return nil }))
	} else if err == nil && d.roster.Removed(d.Name) {
		err = fmt.Errorf("%s was %w: to use this machine again, delete its node and data directories, and join it afresh under a new name", d.Name, ErrRemoved)
	} else if err == nil {
		err = fmt.Errorf("%s is not in %s: if it was removed, join this machine afresh under a new name", d.Name, filepath.Join(path, RosterFile))
	}
	if role != pki.Reflector {
		err = errors.Join(err, d.read(ProbeKeyFile, func(text string) (err error) {
			if d.ProbeKey, err = hex.DecodeString(text); err != nil || len(d.ProbeKey) == 0 {
				return errors.New("it must hold the probe key in hex")
			}
			return nil
		}))
	}
	return d, err
}

// read gives a file to parse, and says what to do if either step fails.
func (d *Dir) read(name string, parse func(text string) error) error {
	path := filepath.Join(d.Path, name)
	text, err := input.ReadFile(path)
	if err == nil {
		err = parse(strings.TrimSpace(string(text)))
	}
	if err != nil {
		return fmt.Errorf("cannot use %s (%w): put it back, or join this machine afresh", path, err)
	}
	return nil
}
