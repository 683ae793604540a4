package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"strconv"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/writes"
)

type batch struct {
	WriteOptions
	Body Batch
}

// Batch is api.Batch as the server reads it.
type Batch struct {
	Ops    []Op `json:"ops" nullable:"false" minItems:"1" maxItems:"1000"`
	Atomic bool `json:"atomic,omitempty" doc:"If any op would be refused, none is saved: that op gets its own refusal, and the others 424. Limits are judged on the whole, but below level 12 those on groups are judged at each op."`
}

// batchHandlers make many writes in one request.
type batchHandlers struct {
	writer *writes.Writer
}

func addBatchEndpoints(r *router, p Parts) {
	h := &batchHandlers{writer: p.Writer}
	register(r, h.batch, endpoint{
		route: "POST /v1/batch", who: Tenants, memory: batchMemory, maxBody: MaxBatchBody,
		id: "batch", summary: "Make many writes, each saved or refused by itself, or all or none",
	})
}

// batchMemory estimates what a batch holds while it is decoded and validated.
func batchMemory(r *http.Request) int {
	const bytesPerBodyByte = 16
	if r.ContentLength < 0 {
		return bytesPerBodyByte * MaxBatchBody
	}
	return bytesPerBodyByte * int(min(max(r.ContentLength, DefaultMaxBody), MaxBatchBody))
}

func (h *batchHandlers) batch(ctx context.Context, in *batch) (*saved[api.BatchResults], error) {
	if in.IfMatch != "" {
		return nil, failure(intent.Refusal(http.StatusUnprocessableEntity, api.CodeInvalid, "a batch has no seq to match: give each op its own if_match"))
	}
	if problem := intent.CheckKey(in.Key); problem != nil {
		return nil, failure(problem)
	}
	// The schema has these bounds too, but only for the field "ops". The decoder also takes "Ops", and the last one wins.
	if n := len(in.Body.Ops); n == 0 || n > api.MaxBatch {
		return nil, failure(intent.Refusal(http.StatusUnprocessableEntity, api.CodeInvalid, "a batch cannot have %d ops: send from 1 to %d", n, api.MaxBatch))
	}
	// The keys that the ops get have a line break, which no header's can have.
	stem := in.Key
	if len(stem)+len("\n999") > intent.MaxKeyLen { // there is no room for an op's number
		stem = api.HashSecret(stem)
	}
	batchKey := in.Key
	ops := make([]api.Op, len(in.Body.Ops))
	refusals := make([]*api.Problem, len(ops))
	for i, op := range in.Body.Ops {
		ops[i], refusals[i] = op.read()
		switch {
		case in.Key == "":
		case len(ops) == 1 && cmp.Or(op.Key, in.Key) == in.Key: // as good as a single write
			ops[i].Key, batchKey = in.Key, ""
		case op.Key == "":
			ops[i].Key = stem + "\n" + strconv.Itoa(i)
		case op.Key == in.Key: // which stands for the whole batch
			ops[i].Key = stem + "\n"
		}
	}
	results, status, problem := h.writer.Write(ctx, authorOf(ctx), ops, refusals, writes.Options{BatchKey: batchKey, Atomic: in.Body.Atomic, Wait: in.Wait != ""})
	return &saved[api.BatchResults]{status, &api.BatchResults{Results: results}}, failure(problem)
}
