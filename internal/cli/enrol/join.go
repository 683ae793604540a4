package enrol

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// Join makes a directory that of a new node, of the role that a token is for.
//
// If it is that very node's already, the node keeps its key and its id, and gets a
// fresh certificate and roster. That is the way back for one that was away too long.
func Join(ctx context.Context, text string, o Options) (Node, error) {
	t, err := parseToken(text)
	if err != nil {
		return Node{}, err
	}
	if o.Name = cmp.Or(o.Name, t.name); t.name != "" && o.Name != t.name {
		return Node{}, fmt.Errorf("the token is for %s alone: leave out --name, or get another from '%s'", t.name, t.role.InviteCommand(o.Name, "POD", "REFLECTOR"))
	}
	old, err := o.resume(t)
	if err != nil {
		return Node{}, err
	}
	self, err := o.member(t.role)
	if err != nil {
		return Node{}, err
	}
	ca, err := t.fetchCA(ctx)
	if err != nil {
		return Node{}, err
	}
	if text, err := input.ReadFile(filepath.Join(o.Dir, pki.AuthorityKeyFile)); err == nil && old == "" { // whatever else the directory has lost
		if _, err := pki.ParseAuthority(pki.CertificatePEM(ca), text); err != nil {
			return Node{}, fmt.Errorf("%s holds the CA's key of another cluster, or a damaged one, and is left as it is: name another --node-dir, or move %s away", o.Dir, pki.AuthorityKeyFile)
		}
	}
	key, err := keyIn(o.Dir)
	if err != nil {
		return Node{}, err
	}
	if old == "" && t.role == pki.Control {
		old = foundersCertificate(o.Dir, self, ca, key)
	}
	request := api.JoinRequest{Name: self.Name, Address: self.Addr, Expired: old}
	if request.CSR, err = x509.CreateCertificateRequest(rand.Reader, new(x509.CertificateRequest), key); err != nil {
		return Node{}, err
	}

	client, err := api.New(api.Config{Servers: t.servers, CA: pki.CertificatePEM(ca), Token: t.secret})
	if err != nil {
		return Node{}, err
	}
	defer client.Close()
	joined, err := client.Join(ctx, request)
	if api.CodeOf(err) == api.CodeUnknown { // with slow disks the servers are still at it, and a repeat waits for them
		joined, err = client.Join(ctx, request)
		if err != nil {
			err = fmt.Errorf("an earlier attempt may or may not have been saved: %w", err)
		}
	}
	if err != nil {
		return Node{}, t.explain(err)
	}
	contents, err := unpack(joined, ca, key)
	if err != nil {
		return Node{}, fmt.Errorf("the server's answer makes no sense (%w): check that it runs the same version of Perch", err)
	}
	if t.role == pki.Host {
		contents.Address = self.Addr
	}
	if err := contents.Write(o.Dir); err != nil {
		return Node{}, fmt.Errorf("%w: put that right, and run the same command again", err)
	}
	made := describe(o.Dir, contents.Credentials.Identity, self.Addr)
	made.Again = old != ""
	for _, pod := range contents.Pods.Pods {
		made.Pod = pod.Name
	}
	return made, nil
}

// resume returns the certificate in the directory, if that is the node which the
// token and the options speak of, and takes its name and address. Any other node
// there is an error.
func (o *Options) resume(t token) (string, error) {
	old, err := pki.Load(o.Dir)
	if err != nil || old.Role != t.role || old.Name != cmp.Or(o.Name, old.Name) {
		return "", node.VacantFor(o.Dir, t.role, t.pin)
	}
	files := old.Files()
	if ca, err := pki.ParseCertificate(files[pki.AuthorityFile]); err != nil || sha256.Sum256(ca.Raw) != t.pin {
		return "", node.Vacant(o.Dir)
	}
	o.Name, o.Address, o.NAT = old.Name, cmp.Or(o.Address, addressIn(o.Dir, old.Identity)), o.NAT || o.Address == ""
	if _, err := node.OpenEvenIfExpired(o.Dir, old.Role); old.Role == pki.Edge && errors.Is(err, node.ErrRemoved) {
		return "", err
	}
	return string(files[pki.CertificateFile]), node.Writable(o.Dir, "--node-dir")
}

// foundersCertificate stands in for the lost certificate of a server that 'perch init' or a restore made. That one
// never joined, so the cluster does not know its key. It returns "" for any other directory, name or address.
func foundersCertificate(dir string, self roster.Member, ca *x509.Certificate, key *ecdsa.PrivateKey) string {
	authority, err := pki.LoadAuthority(dir)
	_, noToken := os.Stat(filepath.Join(dir, node.FirstTokenFile))
	_, neverRan := os.Stat(filepath.Join(dir, node.StartedFile))
	was := memberIn(dir, self.Name)
	if cmp.Or(err, noToken, neverRan) != nil || was.Addr != self.Addr || !bytes.Equal(authority.PEM(), pki.CertificatePEM(ca)) {
		return ""
	}
	cert, err := authority.Sign(pki.Identity{Role: pki.Control, Name: was.Name, ID: was.ID}, &key.PublicKey)
	if err != nil {
		return ""
	}
	return string(pki.CertificatePEM(cert))
}

// addressIn returns the address that a node joined with, or "" if its directory has lost it.
func addressIn(dir string, id pki.Identity) string {
	if id.Role == pki.Host {
		text, _ := input.ReadFile(filepath.Join(dir, node.AddressFile))
		return strings.TrimSpace(string(text))
	}
	if id.Role == pki.Edge {
		var pods roster.Pods
		text, _ := input.ReadFile(filepath.Join(dir, node.PodsFile))
		_ = json.Unmarshal(text, &pods)
		_, self, _ := pods.FindEdge(id.Name)
		return self.Addr
	}
	return memberIn(dir, id.Name).Addr
}

// memberIn returns what a directory's roster says of a name, if anything.
func memberIn(dir, name string) roster.Member {
	var members roster.Roster
	text, _ := input.ReadFile(filepath.Join(dir, node.RosterFile))
	_ = json.Unmarshal(text, &members)
	m, _ := members.Find(name)
	return m
}

// keyIn returns the key in a directory, and makes one if there is none. It is on
// disk before the cluster hears of it, as it is what tells a repeat from a rival.
func keyIn(dir string) (*ecdsa.PrivateKey, error) {
	path := filepath.Join(dir, pki.KeyFile)
	text, err := input.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		key, err := pki.NewKey()
		if err != nil {
			return nil, err
		}
		return key, node.WriteFile(path, pki.KeyPEM(key))
	}
	key, invalid := pki.ParseKey(text)
	if err = cmp.Or(err, invalid); err != nil {
		return nil, fmt.Errorf("cannot use %s (%w): name another --node-dir", path, err)
	}
	return key, nil
}

func unpack(joined api.Joined, ca *x509.Certificate, key *ecdsa.PrivateKey) (c node.Contents, err error) {
	cert, err := pki.ParseCertificate([]byte(joined.Certificate))
	if err != nil {
		return c, err
	}
	if c.Credentials, err = pki.NewCredentials(ca, cert, key); err != nil {
		return c, err
	}
	if joined.AuthorityKey != "" {
		c.Authority, err = pki.ParseAuthority(pki.CertificatePEM(ca), []byte(joined.AuthorityKey))
	}
	c.ProbeKey = joined.ProbeKey
	if err := errors.Join(err, json.Unmarshal(joined.Roster, &c.Roster)); err != nil {
		return c, err
	}
	if joined.Pods != nil {
		if c.Pods, err = node.DecodePods(c.Credentials, joined.Pods); err != nil {
			return c, err
		}
	}
	return c, node.VerifyRoster(c.Credentials, c.Roster)
}

// explain words a failed join for the operator of the new machine.
func (t token) explain(err error) error {
	problem, _ := errors.AsType[*api.Problem](err)
	_, untimely := errors.AsType[x509.CertificateInvalidError](err)
	switch status := api.StatusOf(err); {
	case untimely:
		return fmt.Errorf("%w: set this machine's clock, and run the same command again", err)
	case status == http.StatusUnauthorized:
		return fmt.Errorf("the invitation has expired, or was revoked: get a new token from 'perch invite %s'", t.role)
	case status >= 400 && status < 500 && status != http.StatusTooManyRequests:
		return errors.New(problem.Detail)
	}
	return fmt.Errorf("the cluster did not finish the join: run the same command again, which is safe, once 'perch status' shows a leader\n  %w", err)
}
