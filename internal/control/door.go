package control

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/callers"
	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// The door turns away what it can tell from a request's head alone. Every
// endpoint is registered with it, so none can be reached around it.
type door struct {
	*server
	mux      *http.ServeMux
	patterns []string
}

// Handle adds an endpoint, for whom audiences says.
func (d *door) Handle(pattern string, handler http.Handler) { d.HandleFunc(pattern, handler.ServeHTTP) }

// HandleFunc is Handle for a function.
func (d *door) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	d.patterns = append(d.patterns, pattern)
	who := audiences[pattern]
	if strings.HasPrefix(pattern, "GET /openapi") {
		handler = oneAtATime(handler)
	}
	handler = d.withBodyChecked(handler)
	charger := charger{d.budget, d.meters}
	d.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if who == anyone {
			charger.serve(callers.Source(r.RemoteAddr), handler, w, r)
			return
		}
		arrived := time.Now()
		token, problem := d.identify(r)
		if problem != nil {
			d.deny(w, problem)
			return
		}
		counted := d.countConnection(r, token)
		if !counted {
			w.Header().Set("Connection", "close") // which net/http turns into GOAWAY for HTTP/2
			charger.refuse(w, "connections open")
			return
		}
		if !who.includes(token, r) {
			d.deny(w, token.Forbidden())
			return
		}
		w.Header().Set(api.ServersHeader, d.directory().String())
		charger.serve(callerFor(token), handler, w, r.WithContext(context.WithValue(r.Context(), visitKey{}, &visit{token: token, arrived: arrived, lifetime: r.Context(), nearby: fromThisMachine(r)})))
	})
}

func (d *door) deny(w http.ResponseWriter, problem *api.Problem) {
	d.meters.answered("unauthorized", problem.Status)
	writeProblem(w, problem)
}

// countConnection charges a request's connection to its token, or reports false if that has too many.
func (d *door) countConnection(r *http.Request, token *intent.Token) bool {
	conn := callers.ConnOf(r.Context())
	stillGood := func() bool { return d.token(token.Hash).Check(time.Now()) == nil }
	return conn == nil || conn.Identify(callerFor(token), stillGood)
}

func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(api.ServerHeader, d.name)
	w.Header().Set(api.LeaderHeader, d.store.Leader())
	if escaped := r.URL.EscapedPath(); escaped != "/" && path.Clean(escaped) != strings.TrimSuffix(escaped, "/") {
		writeProblem(w, unknownPath(r)) // which the mux would redirect to something else
		return
	}
	if _, err := url.ParseQuery(r.URL.RawQuery); err != nil { // whoever reads it later would leave out that part, such as a wait
		writeProblem(w, intent.Refusal(http.StatusBadRequest, api.CodeInvalid, "the query cannot be read (%.200v): write %% as %%25, and ; as %%3B", err))
		return
	}
	d.mux.ServeHTTP(w, r)
}

func (d *door) withBodyChecked(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > maxBatchBody {
			d.meters.answered("unread", http.StatusRequestEntityTooLarge)
			refuseHuge(w, r)
			return
		}
		r.Header.Set("Content-Type", "application/json") // there is no other kind, whatever curl -d says
		handler(w, r)
	}
}

// discardBody lets the body of a refused request pass, for as long as any may take: many
// clients read nothing until they have sent it all, and would see only a reset.
func discardBody(w http.ResponseWriter, r *http.Request) {
	// If either fails, the answer is the same.
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyLimit))
	_, _ = io.Copy(io.Discard, r.Body)
}

func refuseHuge(w http.ResponseWriter, r *http.Request) {
	discardBody(w, r)
	writeProblem(w, intent.Refusal(http.StatusRequestEntityTooLarge, api.CodeInvalid,
		"the request body is too large: send at most %d bytes, or %d in a batch", maxBody, maxBatchBody))
}

// noRoute answers a request that no endpoint took.
func noRoute(mux *http.ServeMux, w http.ResponseWriter, r *http.Request) {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete} {
		if _, pattern := mux.Handler(&http.Request{Method: method, URL: r.URL}); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) == 0 {
		writeProblem(w, unknownPath(r))
		return
	}
	w.Header().Set("Allow", strings.Join(allowed, ", "))
	writeProblem(w, intent.Refusal(http.StatusMethodNotAllowed, api.CodeInvalid, "this path takes no %s: use %s", r.Method, strings.Join(allowed, " or ")))
}

func unknownPath(r *http.Request) *api.Problem {
	return intent.Refusal(http.StatusNotFound, api.CodeInvalid, "there is nothing at %.200q: see %s for the paths", r.URL.Path, openAPIPath)
}
