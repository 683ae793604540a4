package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/writes"
)

// WriteOptions is what any write may carry. Like the other parts of requests,
// it is exported only because huma fills it in by reflection.
type WriteOptions struct {
	Key     string `header:"Idempotency-Key" doc:"For 10 minutes, a repeat of a saved write gets the same answer and does nothing more."`
	IfMatch string `header:"If-Match" doc:"For a move, a park, a stop or a prefix: refuse unless this is the seq of the VM or the prefix, in quotes."`
	Wait    string `query:"wait" enum:"converged" doc:"Answer once every host that is up has the change; 202 if it is saved but the wait ran out."`
}

// Resolve implements huma.Resolver. An If-Match that is empty, as from a variable
// that was never set, must not pass for none.
func (o *WriteOptions) Resolve(ctx huma.Context) []error {
	ctx.EachHeader(func(name, _ string) {
		if strings.EqualFold(name, "If-Match") {
			o.IfMatch = cmp.Or(o.IfMatch, `""`)
		}
	})
	if ctx.Header("If-None-Match") != "" { // RFC 9110, 13.1.2: the write must not be made unless the condition is known to hold
		return []error{&httpError{*intent.Refusal(http.StatusPreconditionFailed, api.CodeInvalid, "no write can check If-None-Match: leave it out")}}
	}
	problems := refuseEmptyKey(ctx)
	if url := ctx.URL(); o.Wait == "" && url.Query().Has("wait") {
		problems = append(problems, &huma.ErrorDetail{Location: "query.wait", Message: "it is empty, and can only be converged"})
	}
	return problems
}

// refuseEmptyKey refuses an empty Idempotency-Key, whose sender would wrongly take a repeat to be safe.
func refuseEmptyKey(ctx huma.Context) (problems []error) {
	ctx.EachHeader(func(name, _ string) {
		if strings.EqualFold(name, "Idempotency-Key") && (ctx.Header(name) == "" || ctx.Header(name) == `""`) {
			problems = []error{&huma.ErrorDetail{Location: "header.Idempotency-Key", Message: "it is empty, so a repeat would be done again"}}
		}
	})
	return problems
}

// addTo gives an op its key, and its seq to match.
func (o *WriteOptions) addTo(op *api.Op) *api.Problem {
	op.Key = o.Key
	seq, problem := seqToMatch(o.IfMatch, op.Verb)
	op.IfMatch = seq
	return problem
}

// saved is the answer to a write.
type saved[T any] struct {
	Status int
	Body   *T
}

// writeGiven is writeOne for an op with fields that may be missing, null or empty.
func writeGiven(ctx context.Context, writer *writes.Writer, options WriteOptions, given Op) (api.Result, error) {
	op, problem := given.read()
	if problem != nil {
		return api.Result{}, failure(problem)
	}
	return writeOne(ctx, writer, options, op)
}

// writeOne saves a single op.
func writeOne(ctx context.Context, writer *writes.Writer, options WriteOptions, op api.Op) (api.Result, error) {
	if problem := options.addTo(&op); problem != nil {
		return api.Result{}, failure(problem)
	}
	results, status, problem := writer.Write(ctx, authorOf(ctx), []api.Op{op}, []*api.Problem{nil}, writes.Options{Wait: options.Wait != ""})
	if problem != nil {
		return api.Result{}, failure(problem)
	}
	results[0].Status = status
	return results[0], failure(results[0].Problem)
}
