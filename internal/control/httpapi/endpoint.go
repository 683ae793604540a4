package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
)

// An endpoint declares all that the router and the OpenAPI document need to know about one handler.
type endpoint struct {
	route  string // an http.ServeMux pattern, such as "GET /v1/hosts/{host}"
	who    Audience
	memory memoryEstimate // defaultMemory if nil

	// The rest is only for register.
	id, summary string
	responses   map[string]*huma.Response // only for an answer that is not JSON
	maxBody     int64                     // in bytes; the constant DefaultMaxBody if zero
	atOnce      int                       // unless zero, how many requests may run at a time: see limitConcurrency
}

// register adds an endpoint that is in the OpenAPI document. Huma decodes and validates In, and encodes Out.
// It names the document's schemas after these types, so to rename a type changes generated clients.
func register[In, Out any](r *router, handler func(context.Context, *In) (*Out, error), e endpoint) {
	method, path, _ := strings.Cut(e.route, " ")
	op := huma.Operation{
		Method: method, Path: path, OperationID: e.id, Summary: e.summary, Responses: e.responses,
		DefaultStatus: http.StatusOK, MaxBodyBytes: cmp.Or(e.maxBody, DefaultMaxBody), BodyReadTimeout: BodyLimit,
		RejectUnknownQueryParameters: true,
	}
	if e.atOnce > 0 {
		op.Middlewares = huma.Middlewares{limitConcurrency(e.atOnce)}
	}
	r.endpoints[e.route] = e
	huma.Register(r.operations, op, handler) // which calls r.HandleFunc
}

// registerPlain adds an endpoint that writes its own answer, and is not in the OpenAPI document.
func (rt *router) registerPlain(handler http.HandlerFunc, e endpoint) {
	rt.endpoints[e.route] = e
	rt.HandleFunc(e.route, handler)
}

// A memoryEstimate returns how many bytes a request will hold until its answer is ready. They are charged to its caller.
type memoryEstimate func(*http.Request) int

// defaultMemory assumes that a read has a large answer, and that a write is small.
func defaultMemory(r *http.Request) int {
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		return 1 << 20
	}
	return 0
}

// noMemory is for a read whose answer is a few KiB, or is sent as it is made. The limit on streams bounds those.
func noMemory(*http.Request) int { return 0 }

// pageMemory is for a list that takes Paging.
func pageMemory(r *http.Request) int {
	const bytesPerItem = 400                             // as a Go value and as JSON
	limit, _ := strconv.Atoi(r.URL.Query().Get("limit")) // the handler refuses a bad one
	return bytesPerItem * min(max(limit, 1000), api.MaxPage)
}
