package pki

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/input"
)

const (
	authorityLife = 30 * 365 * 24 * time.Hour
	// DefaultLife is how long a node's certificate lasts, unless it is renewed.
	DefaultLife = 365 * 24 * time.Hour
	clockSlack  = time.Hour // a certificate must be good at once on a machine whose clock is behind
)

// Authority signs a cluster's certificates. It is safe for concurrent use.
type Authority struct {
	Life time.Duration // of what it signs; set it before use

	cert *x509.Certificate
	key  *ecdsa.PrivateKey
}

// NewAuthority makes the authority for a new cluster.
func NewAuthority() (*Authority, error) {
	key, err := NewKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Perch cluster " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	cert, err := (&Authority{authorityLife, template, key}).sign(template, &key.PublicKey)
	return &Authority{DefaultLife, cert, key}, err
}

// ParseAuthority undoes Authority.PEM and Authority.KeyPEM.
func ParseAuthority(certPEM, keyPEM []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil, err
	}
	key, ok := pair.PrivateKey.(*ecdsa.PrivateKey)
	if !ok || !pair.Leaf.IsCA {
		return nil, errors.New("they are not those of a Perch cluster's authority")
	}
	return &Authority{DefaultLife, pair.Leaf, key}, nil
}

// LoadAuthority reads the authority from a control server's directory.
func LoadAuthority(dir string) (a *Authority, err error) {
	cert, err1 := input.ReadFile(filepath.Join(dir, AuthorityFile))
	key, err2 := input.ReadFile(filepath.Join(dir, AuthorityKeyFile))
	if err = errors.Join(err1, err2); err == nil {
		a, err = ParseAuthority(cert, key)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot use %s and %s in %s (%w): copy them from another control server", AuthorityFile, AuthorityKeyFile, dir, err)
	}
	return a, nil
}

// PEM returns the certificate that clients of the API must trust.
func (a *Authority) PEM() []byte { return CertificatePEM(a.cert) }

// KeyPEM returns the key with which anyone can pose as any node of the cluster.
func (a *Authority) KeyPEM() []byte { return KeyPEM(a.key) }

// Issue makes a node's key and certificate.
func (a *Authority) Issue(id Identity, addresses ...string) (*Credentials, error) {
	key, err := NewKey()
	if err != nil {
		return nil, err
	}
	cert, err := a.Sign(id, &key.PublicKey, addresses...)
	if err != nil {
		return nil, err
	}
	return NewCredentials(a.cert, cert, key)
}

// Sign makes the certificate for a node that has its own key. Nodes know each
// other by identity, so addresses (IPs or DNS names) matter only to clients of the API.
func (a *Authority) Sign(id Identity, key *ecdsa.PublicKey, addresses ...string) (*x509.Certificate, error) {
	template := &x509.Certificate{
		Subject:     id.subject(),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, address := range addresses {
		if ip := net.ParseIP(address); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, address)
		}
	}
	return a.sign(template, key)
}

// Recognize returns whose a certificate is, if the authority signed it, however long ago.
func (a *Authority) Recognize(cert *x509.Certificate) (Identity, error) {
	if err := cert.CheckSignatureFrom(a.cert); err != nil {
		return Identity{}, fmt.Errorf("the certificate of %.80s is not this cluster's: %w", cert.Subject.CommonName, err)
	}
	return IdentityOf(cert)
}

// Renew signs a certificate of its own again, even one that has expired.
func (a *Authority) Renew(old *x509.Certificate) (*x509.Certificate, error) {
	id, err := a.Recognize(old)
	if err != nil {
		return nil, err
	}
	addresses := slices.Clone(old.DNSNames)
	for _, ip := range old.IPAddresses {
		addresses = append(addresses, ip.String())
	}
	return a.Sign(id, old.PublicKey.(*ecdsa.PublicKey), addresses...) // it signs no other kind
}

func (a *Authority) sign(template *x509.Certificate, key *ecdsa.PublicKey) (*x509.Certificate, error) {
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-clockSlack), now.Add(a.Life)
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key, a.key)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}
