package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// The files in a node's directory of certificates.
const (
	AuthorityFile   = "ca.pem"
	CertificateFile = "cert.pem"
	KeyFile         = "key.pem"
)

// Credentials are what a node needs to prove who it is, and to check others.
type Credentials struct {
	Identity
	Certificate tls.Certificate

	authority *x509.Certificate
	roots     *x509.CertPool
}

func newCredentials(authority *x509.Certificate, cert tls.Certificate) (*Credentials, error) {
	c := &Credentials{Certificate: cert, authority: authority, roots: x509.NewCertPool()}
	c.roots.AddCert(authority)
	var err error
	c.Identity, err = IdentityOf(cert.Leaf)
	return c, err
}

// Load reads the credentials that Save wrote.
func Load(dir string) (*Credentials, error) {
	cert, err := tls.LoadX509KeyPair(filepath.Join(dir, CertificateFile), filepath.Join(dir, KeyFile))
	if err != nil {
		return nil, fmt.Errorf("%s must hold this node's %s, %s and %s: %w", dir, AuthorityFile, CertificateFile, KeyFile, err)
	}
	path := filepath.Join(dir, AuthorityFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	authority, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return newCredentials(authority, cert)
}

// Files returns the contents of a directory of certificates, by file name.
func (c *Credentials) Files() (map[string][]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(c.Certificate.PrivateKey)
	return map[string][]byte{
		AuthorityFile:   certificatePEM(c.authority),
		CertificateFile: certificatePEM(c.Certificate.Leaf),
		KeyFile:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	}, err
}

// Save writes the credentials to dir, for their owner's eyes only.
func (c *Credentials) Save(dir string) error {
	files, err := c.Files()
	if err != nil {
		return err
	}
	err = os.MkdirAll(dir, 0o700)
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	return err
}

// Verify returns who presented a chain, if this cluster's authority signed it.
func (c *Credentials) Verify(chain []*x509.Certificate) (Identity, error) {
	if len(chain) == 0 {
		return Identity{}, errors.New("the peer showed no certificate")
	}
	if _, err := chain[0].Verify(x509.VerifyOptions{Roots: c.roots}); err != nil {
		return Identity{}, fmt.Errorf("the peer's certificate is not good in this cluster: %w", err)
	}
	return IdentityOf(chain[0])
}

func certificatePEM(cert *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})
}
