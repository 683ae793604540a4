package lineage_test

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Bug 1640.
func TestHostsGetBackTheTimeThatTheyLoseOnSilentReflectors(t *testing.T) {
	reflectors := roster.Members{{ID: 1}, {ID: 2}, {ID: 3}}
	hearing := lineage.NewHearing(key)
	for i, lasts := range []time.Duration{lineage.ListenTime + time.Second, lineage.ListenTime, lineage.ListenTime} {
		hearing.ClaimsSent(reflectors[i].ID, wire.ClaimsSent{Listened: true})
		if hearing.Outcome(reflectors, lasts-time.Millisecond) != lineage.Listening || hearing.Outcome(reflectors, lasts) != lineage.TimeUp {
			t.Errorf("once %d of 3 reflectors have listened, the hearing does not last %v", i+1, lasts)
		}
	}
}
