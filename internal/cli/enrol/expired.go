package enrol

import (
	"fmt"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
)

// stopgapLife is short, as no majority has confirmed that the reflector is still a member.
// Its next renewal asks one.
const stopgapLife = 24 * time.Hour

// RenewReflector signs a reflector's certificate again, with the key in a control server's node directory.
// It is for when all of them have expired: an invitation needs the servers at work, and those wait for a reflector.
func RenewReflector(dir string, certificate []byte) ([]byte, error) {
	self, err := node.Open(dir, pki.Control)
	if err != nil {
		return nil, err
	}
	old, err := pki.ParseCertificate(certificate)
	if err != nil {
		return nil, fmt.Errorf("that is no certificate (%w): give the %s of a reflector's node directory", err, pki.CertificateFile)
	}
	id, err := self.Authority.Recognize(old)
	if err != nil {
		return nil, err
	}
	if members, _ := self.Roster(); id.Role != pki.Reflector || !members.Reflectors.Has(id.Name, id.ID) {
		return nil, fmt.Errorf("%s is no reflector of this cluster: other nodes join again with 'perch invite'", id.Name)
	}
	self.Authority.Life = stopgapLife
	renewed, err := self.Authority.Renew(old)
	if err != nil {
		return nil, err
	}
	return pki.CertificatePEM(renewed), nil
}
