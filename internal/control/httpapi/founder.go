package httpapi

import (
	"net/http"
	"strconv"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store"
)

// checkFounderIsCurrent refuses a caller that has seen a later roster than a cluster's first server has, while that is alone.
// Such a server has nobody to ask whether its disk has gone back. But it makes every roster, so no later one exists unless it has.
// The caller's word has no proof, and so decides only its own request.
func checkFounderIsCurrent(r *http.Request, rosters roster.Holder) *api.Problem {
	own, _ := rosters.Roster()
	known, err := strconv.ParseUint(r.Header.Get(api.KnownRosterHeader), 10, 64)
	if err != nil || known <= own.Version || store.EpochOf(own.Version) > 0 || len(own.Controls.Counted())+len(own.Reflectors.Counted()) > 1 {
		return nil
	}
	return intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority,
		"this client has seen version %d of the cluster's members, and this server only %d, so its disk has gone back: let it reach the other members, "+
			"or try another control server. If they are all gone for good, set \"version\" to 0 in the client's settings", known, own.Version)
}
