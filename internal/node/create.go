package node

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/roster"
)

// Contents is what goes into a node's directory.
type Contents struct {
	Credentials *pki.Credentials
	Roster      roster.Roster
	ProbeKey    []byte            // not for reflectors
	Address     string            // for hosts
	Authority   *pki.Authority    // for control servers
	Other       map[string][]byte // by file name
}

// Vacant makes a directory for a node, and fails unless one can be created there.
func Vacant(path string) error {
	if text, err := os.ReadFile(filepath.Join(path, pki.CertificateFile)); err == nil {
		who := "a node"
		if cert, err := pki.ParseCertificate(text); err == nil {
			who = "the node " + cert.Subject.CommonName
		}
		return fmt.Errorf("%s holds %s already, and is left as it is: name another --node-dir, or delete this one if that node has left its cluster", path, who)
	}
	return Writable(path, "--node-dir")
}

// Writable makes a directory, and fails unless files can be made in it. The
// flag is the one that names it.
func Writable(path, flag string) error {
	_, err := os.Stat(path)
	if err != nil {
		if err = os.MkdirAll(path, 0o700); err == nil {
			err = inherit(path)
		}
	}
	if err == nil {
		var trial *os.File
		if trial, err = os.CreateTemp(path, ".new-*"); err == nil {
			return errors.Join(trial.Close(), os.Remove(trial.Name()))
		}
	}
	if cause, ok := errors.AsType[*fs.PathError](err); ok {
		err = cause.Err
	}
	return fmt.Errorf("cannot write in %s (%w): run this as a user who may, or name another %s", path, err, flag)
}

// inherit gives what root has made to the owner of the directory that it is in. So
// 'sudo perch join' leaves nothing that a node, which is not root, cannot read.
func inherit(path string) error {
	var parent syscall.Stat_t
	if os.Geteuid() != 0 || syscall.Stat(filepath.Dir(filepath.Clean(path)), &parent) != nil || parent.Uid == 0 {
		return nil
	}
	// In a user namespace the owner may be one that cannot be named.
	if err := os.Lchown(path, int(parent.Uid), int(parent.Gid)); !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return nil
}

// InheritAll does the same for all that root has made in a directory.
func InheritAll(dir string) error {
	return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || path == dir {
			return err
		}
		return inherit(path)
	})
}

// Create writes a new node's directory. It never overwrites a node.
func Create(path string, c Contents) error {
	if err := Vacant(path); err != nil {
		return err
	}
	return c.Write(path)
}

// Write puts the files in a directory. The certificate is last, as it is what
// makes the directory a node's: if this is cut short, it can be done again.
func (c Contents) Write(path string) error {
	files := c.Credentials.Files()
	maps.Copy(files, c.Other)
	files[RosterFile] = EncodeRoster(c.Roster)
	if c.ProbeKey != nil {
		files[ProbeKeyFile] = []byte(hex.EncodeToString(c.ProbeKey) + "\n")
	}
	if c.Address != "" {
		files[AddressFile] = []byte(c.Address + "\n")
	}
	if c.Authority != nil {
		files[pki.AuthorityKeyFile] = c.Authority.KeyPEM()
	}
	for name, content := range files {
		if name == pki.CertificateFile {
			continue
		}
		if err := WriteFile(filepath.Join(path, name), content); err != nil {
			return err
		}
	}
	return WriteFile(filepath.Join(path, pki.CertificateFile), files[pki.CertificateFile])
}

// CreateControl writes the directory of the first control server in a roster,
// with a new key. That is how a cluster begins, whether empty or from a backup.
func CreateControl(path string, authority *pki.Authority, members roster.Roster, probeKey []byte, other map[string][]byte) error {
	if err := members.Check(); err != nil {
		return err
	}
	self := members.Controls[0]
	machine, _, _ := net.SplitHostPort(self.API)
	credentials, err := authority.Issue(pki.Identity{Role: pki.Control, Name: self.Name, ID: self.ID}, machine)
	if err != nil {
		return err
	}
	return Create(path, Contents{Credentials: credentials, Roster: members, ProbeKey: probeKey, Authority: authority, Other: other})
}
