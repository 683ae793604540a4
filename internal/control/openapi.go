package control

import (
	"net/http"
	"slices"
	"sync"

	"github.com/danielgtaylor/huma/v2"
)

// describeAccepted adds the answer 202 to an operation that takes ?wait=converged.
func describeAccepted(_ *huma.OpenAPI, op *huma.Operation) {
	if !slices.ContainsFunc(op.Parameters, func(p *huma.Param) bool { return p.Name == "wait" }) {
		return
	}
	accepted := *op.Responses["200"]
	accepted.Description = "The write is saved, but wait=converged ran out. Repeat it with the same Idempotency-Key to wait again."
	op.Responses["202"] = &accepted
}

// oneAtATime is for huma's handlers of the OpenAPI document, which fill a cache with
// no lock. Their answers are buffered, so a slow reader holds nobody up.
func oneAtATime(handler http.HandlerFunc) http.HandlerFunc {
	var mu sync.Mutex
	return func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		handler(w, r)
	}
}
