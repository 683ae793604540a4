package enrol_test

import (
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/store/witness"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// A slowWitness answers every request after 0.7 s, and notes nothing.
type slowWitness struct{ says witness.Testimony }

func (p slowWitness) Note(req witness.Request, r *witness.Reply) error {
	time.Sleep(700 * time.Millisecond)
	*r = witness.Reply{Memory: p.says.Memory, Run: 7}
	return nil
}

// Each revocation gives a second witness a moment to hear of it. Those moments must not add up.
func TestRevocationsAndASlowReflectorHoldUpNoWrite(t *testing.T) {
	s := withTokens(t)
	c := s.client()
	for i := range 40 {
		_, _, err := c.CreateToken(t.Context(), fmt.Sprint("k", i), api.Grant{Role: api.Reader})
		must(0, err)
	}
	says := s.testimony("reflector-2")
	s.stop("reflector-2")
	stolen := must(node.Open(filepath.Join(s.dir, "reflector-2"), pki.Reflector))
	endpoint := must(session.Listen(stolen.Address, stolen.Credentials))
	defer endpoint.Close()
	go link.Serve(s.Context(), endpoint, stolen, witness.Protocol, slowWitness{says})
	time.Sleep(2 * time.Second)
	write := func(n string) {
		at := time.Now()
		_, err := c.PutTenant(t.Context(), n, "10.0.0.0/16")
		if took := time.Since(at); err != nil || took > 4*time.Second {
			t.Errorf("the write %q took %v, and ended with %v", n, took, err)
		}
	}
	write("before")
	var wg sync.WaitGroup
	for i := range 40 {
		wg.Go(func() { c.RevokeToken(t.Context(), fmt.Sprint("k", i)) })
		if i%10 == 1 {
			wg.Go(func() { write(fmt.Sprint("during", i)) })
		}
		time.Sleep(200 * time.Millisecond)
	}
	wg.Wait()
	write("after")
}
