package control

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/store"
)

func TestHealthAndReadinessNeedNoToken(t *testing.T) {
	r := newRigWithNoSockets(t, 0) // which has passed no barrier
	expect := func(line string, want int) {
		t.Helper()
		if got := r.curl(line, "", "Authorization: none"); got.Code != want {
			t.Errorf("%s: got %d %s, want %d", line, got.Code, got.Body, want)
		}
	}
	r.log.failAfter(0, store.ErrNoMajority)
	expect("GET /healthz", 200)
	expect("GET /readyz", 503)
	r.log.failAfter(0, nil)
	expect("GET /readyz", 200)
	expect("GET /metrics", 401)
}
