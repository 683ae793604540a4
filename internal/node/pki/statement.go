package pki

import (
	"crypto/ecdsa"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
)

// A Purpose names a kind of signed statement, such as "roster". It is part of
// what is signed, so a signature for one kind is worthless for another.
type Purpose string

// AssignPurpose is that of a reflector's assignment, or other word, to a host that it does not reach.
const AssignPurpose Purpose = "assignment"

// SignStatement signs some bytes with the authority's key. Only control servers
// have that key and every node has its certificate, so the statement can pass
// through reflectors and hosts without their being trusted.
func (a *Authority) SignStatement(purpose Purpose, statement []byte) []byte {
	signature, err := ecdsa.SignASN1(rand.Reader, a.key, statementDigest(purpose, statement))
	if err != nil {
		panic(err) // the key was checked when it was read, and rand.Reader never fails
	}
	return signature
}

// VerifyStatement returns an error unless the signature is from SignStatement of
// this node's authority, for the same purpose and bytes. It takes about 0.1 ms.
func (c *Credentials) VerifyStatement(purpose Purpose, statement, signature []byte) error {
	key, ok := c.authority.PublicKey.(*ecdsa.PublicKey)
	if !ok || !ecdsa.VerifyASN1(key, statementDigest(purpose, statement), signature) {
		return fmt.Errorf("the %s is not signed by a control server of this cluster", purpose)
	}
	return nil
}

// SignOwn signs some bytes with the node's own key.
func (c *Credentials) SignOwn(purpose Purpose, statement []byte) []byte {
	signature, err := ecdsa.SignASN1(rand.Reader, c.key, statementDigest(purpose, statement))
	if err != nil {
		panic(err) // as in SignStatement
	}
	return signature
}

// Signer returns the node of this cluster that has a certificate, given in DER,
// if the signature is from its SignOwn, for the same purpose and bytes.
func (c *Credentials) Signer(certificate []byte, purpose Purpose, statement, signature []byte) (Identity, error) {
	cert, err := x509.ParseCertificate(certificate)
	if err != nil {
		return Identity{}, err
	}
	key, ok := cert.PublicKey.(*ecdsa.PublicKey)
	if !ok || key.Curve != c.key.Curve || !ecdsa.VerifyASN1(key, statementDigest(purpose, statement), signature) {
		return Identity{}, fmt.Errorf("the %s is not signed with the certificate's key", purpose)
	}
	return verify(cert, c.roots)
}

// statementDigest hashes bytes that begin with a letter. The same key signs
// certificates, whose bytes begin with 0x30, so neither can pass for the other.
func statementDigest(purpose Purpose, statement []byte) []byte {
	hash := sha256.New()
	fmt.Fprintf(hash, "perch statement %q\n", purpose)
	hash.Write(statement)
	return hash.Sum(nil)
}

// Secret derives a key that all control servers share, and no other node has.
// It outlasts a restore, as the authority does.
func (a *Authority) Secret(purpose Purpose) []byte {
	key, err := a.key.Bytes()
	if err == nil {
		key, err = hkdf.Key(sha256.New, key, nil, string(purpose), sha256.Size)
	}
	if err != nil {
		panic(err) // the key was checked when it was read, and the length is a valid one
	}
	return key
}
