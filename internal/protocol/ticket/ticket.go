// Package ticket is the proof that a VM is meant for a host.
//
// A control server gives a VM's ticket to those who may read the tenant. They put it in the VM's libvirt domain, so it
// reaches just the hosts where that domain is defined or migrates to. A host's token needs it for any VM that its host does not have.
// The cluster stores no ticket, so one still holds after a restore has lost its VM.
package ticket

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"strings"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A Ticket says that a VM had a port and an address at some seq. The zero Ticket is none.
type Ticket struct {
	Port    route.Port
	Address [4]byte
	Seq     route.Seq
}

// A Key makes and checks the tickets of one cluster. Only control servers have it.
type Key []byte

const (
	fieldsSize = 8 + 4 + 8
	macSize    = 15
)

var encoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// Sign returns the text of a ticket for the VM with a name.
func (k Key) Sign(t Ticket, tenant, vm string) string {
	fields, _ := binary.Append(nil, binary.BigEndian, t) // its size is fixed
	mac := hmac.New(sha256.New, k)
	mac.Write(fields)
	mac.Write([]byte(tenant + "/" + vm))
	return strings.ToLower(encoding.EncodeToString(mac.Sum(fields)[:fieldsSize+macSize]))
}

// Find returns the latest of the tickets that were signed for the VM with a name, or the zero Ticket.
func (k Key) Find(texts []string, tenant, vm string) (found Ticket) {
	for _, text := range texts {
		t, ok := Parse(text)
		if ok && t.Seq > found.Seq && hmac.Equal([]byte(k.Sign(t, tenant, vm)), []byte(strings.ToLower(text))) {
			found = t
		}
	}
	return found
}

// Parse returns what a ticket's text says. It does not check the signature.
func Parse(text string) (t Ticket, ok bool) {
	data, err := encoding.DecodeString(strings.ToUpper(text))
	if err != nil || len(data) != fieldsSize+macSize {
		return t, false
	}
	_, err = binary.Decode(data, binary.BigEndian, &t)
	return t, err == nil
}
