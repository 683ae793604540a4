package httpapi

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// bodySlack is how late this server may be, and still blame the caller for a body that is late.
const bodySlack = 100 * time.Millisecond

// A bodyWatch tells whether this server was running as the time for a request's body ran out.
// If not, the body may have been waiting for it all along.
type bodyWatch struct {
	due        time.Time
	ranShortly atomic.Bool // before due
}

type bodyWatchKey struct{}

func watchBody(ctx huma.Context, next func(huma.Context)) {
	w := &bodyWatch{due: time.Now().Add(BodyLimit)}
	timer := time.AfterFunc(BodyLimit-2*bodySlack, func() { w.ranShortly.Store(time.Until(w.due) > bodySlack) })
	defer timer.Stop()
	next(huma.WithValue(ctx, bodyWatchKey{}, w))
}

// lateBody is the answer to a request whose body was not read in time.
func lateBody(ctx context.Context) *api.Problem {
	if w, ok := ctx.Value(bodyWatchKey{}).(*bodyWatch); ok && (!w.ranShortly.Load() || time.Since(w.due) > bodySlack) {
		return intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority,
			"this server stood still before it had read the request, so this attempt did nothing: send it again")
	}
	return intent.Refusal(http.StatusRequestTimeout, api.CodeInvalid,
		"the body took over %v to arrive, so this attempt did nothing: send it again", BodyLimit)
}
