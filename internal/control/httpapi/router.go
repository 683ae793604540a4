package httpapi

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/VictoriaMetrics/metrics"
	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/auth"
	"github.com/kestrel-mobile/perch/internal/control/callers"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// A router finds each request's handler, and first refuses whatever it can from the request's head: a bad path or
// token, a role that may not call the endpoint, or a caller over its budget. No handler can be reached around it.
type router struct {
	mux        *http.ServeMux
	endpoints  map[string]endpoint // by route; it has every pattern of mux
	operations huma.API

	auth     *auth.Authenticator
	budget   *callers.Budget
	requests requestCounts
	node     *node.Dir
	leader   func() string
}

// newRouter returns a router that has only the OpenAPI document, and the answer to unknown paths.
func newRouter(p Parts) *router {
	rt := &router{
		mux: http.NewServeMux(), endpoints: map[string]endpoint{},
		auth: p.Auth, budget: p.Budget, requests: requestCounts{metrics.NewSet()}, node: p.Node, leader: p.Replica.Log.Leader,
	}
	for _, route := range openAPIRoutes {
		rt.endpoints[route] = endpoint{route: route, who: Anyone}
	}
	rt.operations = humago.New(rt, humaConfig())
	rt.operations.UseMiddleware(rt.requests.count, withDeadline, watchBody, refuseUnreadBody(rt.operations), refuseConflictingValues(rt.operations))
	rt.registerPlain(rt.noRoute, endpoint{route: "/", who: Bearers, memory: noMemory})
	return rt
}

// HandleFunc implements humago.Mux. It puts a handler behind the checks that were declared for its pattern.
func (rt *router) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	e, declared := rt.endpoints[pattern]
	if !declared { // huma has added it by itself
		e = endpoint{route: pattern, who: Admins}
	}
	if e.memory == nil {
		e.memory = defaultMemory
	}
	rt.endpoints[pattern] = e
	if slices.Contains(openAPIRoutes, pattern) {
		handler = oneAtATime(handler)
	}
	rt.mux.HandleFunc(pattern, rt.authorized(e, rt.withBodyChecked(handler)))
}

// authorized returns a handler that lets in only the endpoint's audience, each within its budget.
func (rt *router) authorized(e endpoint, handler http.HandlerFunc) http.HandlerFunc {
	limits := limiter{budget: rt.budget, requests: rt.requests, memory: e.memory}
	return func(w http.ResponseWriter, r *http.Request) {
		if e.who == Anyone {
			limits.serve(callers.Source(r.RemoteAddr), handler, w, r)
			return
		}
		arrived := time.Now()
		token, problem := rt.identify(r)
		if problem != nil {
			rt.deny(w, problem)
			return
		}
		counted := rt.countConnection(r, token)
		if !counted {
			w.Header().Set("Connection", "close") // which net/http turns into GOAWAY for HTTP/2
			limits.refuse(w, "connections open")
			return
		}
		if !e.who.includes(token, r) {
			rt.deny(w, token.Forbidden())
			return
		}
		host, problem := hostHeadersOf(r, token, rt.node)
		problem = cmp.Or(problem, checkFounderIsCurrent(r, rt.node))
		if problem != nil {
			rt.deny(w, problem)
			return
		}
		w.Header().Set(api.ServersHeader, directory(rt.node).String())
		info := &requestInfo{token: token, host: host, arrived: arrived, lifetime: r.Context(), local: fromThisMachine(r), budget: rt.budget}
		limits.serve(callerFor(token), handler, w, r.WithContext(context.WithValue(r.Context(), requestInfoKey{}, info)))
	}
}

// identify returns a request's bearer token, or why it has no good one.
func (rt *router) identify(r *http.Request) (*intent.Token, *api.Problem) {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || secret == "" {
		var none *intent.Token
		return nil, none.Check(time.Now())
	}
	secret = input.Typed(strings.TrimLeft(secret, " ")) // RFC 6750, 2.1: one space or more
	return rt.auth.Identify(r.Context(), intent.HashOf(secret))
}

func (rt *router) deny(w http.ResponseWriter, problem *api.Problem) {
	rt.requests.answered("unauthorized", problem.Status)
	writeProblem(w, problem)
}

// countConnection charges a request's connection to its token, or reports false if that has too many.
func (rt *router) countConnection(r *http.Request, token *intent.Token) bool {
	conn := callers.ConnOf(r.Context())
	stillGood := func() bool { return rt.auth.Recheck(token) == nil }
	return conn == nil || conn.Identify(callerFor(token), stillGood)
}

func (rt *router) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(api.ServerHeader, rt.node.Name)
	w.Header().Set(api.LeaderHeader, rt.leader())
	if escaped := r.URL.EscapedPath(); escaped != "/" && path.Clean(escaped) != strings.TrimSuffix(escaped, "/") {
		writeProblem(w, unknownPath(r)) // which the mux would redirect to something else
		return
	}
	if _, err := url.ParseQuery(r.URL.RawQuery); err != nil { // whoever reads it later would leave out that part, such as a wait
		writeProblem(w, intent.Refusal(http.StatusBadRequest, api.CodeInvalid, "the query cannot be read (%.200v): write %% as %%25, and ; as %%3B", err))
		return
	}
	rt.mux.ServeHTTP(w, r)
}

func (rt *router) withBodyChecked(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > MaxBatchBody {
			rt.requests.answered("unread", http.StatusRequestEntityTooLarge)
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
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(BodyLimit))
	_, _ = io.Copy(io.Discard, r.Body)
}

func refuseHuge(w http.ResponseWriter, r *http.Request) {
	discardBody(w, r)
	writeProblem(w, tooLarge())
}

func tooLarge() *api.Problem {
	return intent.Refusal(http.StatusRequestEntityTooLarge, api.CodeInvalid,
		"the request body is too large: send at most %d bytes, or %d in a batch", DefaultMaxBody, MaxBatchBody)
}

// noRoute answers a request that no endpoint took.
func (rt *router) noRoute(w http.ResponseWriter, r *http.Request) {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete} {
		if _, pattern := rt.mux.Handler(&http.Request{Method: method, URL: r.URL}); pattern != "/" {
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

// directory lists the control servers for clients.
func directory(rosters roster.Holder) api.Directory {
	members, _ := rosters.Roster()
	d := api.Directory{Version: members.Version}
	for _, m := range members.Controls {
		d.Servers = append(d.Servers, "https://"+m.API)
	}
	return d
}
