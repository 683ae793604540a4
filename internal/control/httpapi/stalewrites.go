package httpapi

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
)

type (
	acceptedKey struct{}
	beatRunKey  struct{}
	lastBeatKey struct{}
)

// refuseStaleWrites has a server refuse writes on a connection from before a long freeze,
// and end that connection. Such a write may have waited in its socket while its client
// repeated it on another server, and the key that would show this may be forgotten by now.
// A freeze that the server's clocks do not show is noticed by the log: see replica.BeatTracker.
func refuseStaleWrites(web *http.Server, local *replica.Replica) {
	connContext := web.ConnContext
	web.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		now := time.Now()
		local.Uptime.LastThaw(now) // so that a freeze that has just ended is not held against this connection
		ctx = context.WithValue(connContext(ctx, conn), acceptedKey{}, now)
		return context.WithValue(ctx, beatRunKey{}, local.Beats.Join(local.Machine.Beats(), now))
	}
	next := web.Handler
	web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		accepted, _ := r.Context().Value(acceptedKey{}).(time.Time)
		if !accepted.Before(local.Uptime.LastThaw(time.Now())) {
			lastBeat, over := local.Beats.LastBeat(r.Context().Value(beatRunKey{}).(*replica.BeatRun))
			if over {
				w.Header().Set("Connection", "close")
			}
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), lastBeatKey{}, lastBeat)))
			return
		}
		w.Header().Set("Connection", "close")
		if r.Method == http.MethodGet || r.Method == http.MethodHead {
			next.ServeHTTP(w, r)
			return
		}
		writeProblem(w, intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority,
			"this server was frozen for over a minute, and cannot tell how old the request is: send it again"))
	})
}
