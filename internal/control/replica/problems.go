package replica

import (
	"cmp"
	"errors"
	"net/http"
	"strings"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/admission"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/store"
)

// errTooLate says that the log refused a command for its intent.Command.LastBeat.
var errTooLate = errors.New("this server has been out of touch, and cannot tell how old the request is")

// IsTooLate reports whether the log refused a write because this server could not tell how old it was.
func IsTooLate(p *api.Problem) bool { return strings.HasPrefix(p.Detail, errTooLate.Error()) }

// ProblemIn returns the *api.Problem in an error, or nil. A proposal or a barrier
// fails with one if the cluster has halted, or if its level is too low.
func ProblemIn(err error) *api.Problem {
	problem, _ := errors.AsType[*api.Problem](err)
	return problem
}

// WriteFailure turns an error of a proposal into the client's answer. Its status says whether the write may have been saved.
func WriteFailure(err error) *api.Problem {
	switch {
	case ProblemIn(err) != nil:
		return ProblemIn(err)
	case errors.Is(err, store.ErrOverloaded), errors.Is(err, admission.ErrNoSeat):
		return Overloaded("the log has too many writes waiting")
	case errors.Is(err, admission.ErrOverBudget):
		return Overloaded(err.Error())
	case errors.Is(err, store.ErrNoMajority), errors.Is(err, errTooLate):
		return intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority, "%v: try another control server, or again shortly", err)
	case errors.Is(err, store.ErrRejected):
		return intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority, "%v: run the same version of Perch on every control server", err)
	default:
		return intent.Refusal(http.StatusGatewayTimeout, api.CodeUnknown, "%v: send it again with the same Idempotency-Key", err)
	}
}

// ReadFailure turns an error of a barrier into the client's answer.
func ReadFailure(err error) *api.Problem {
	if errors.Is(err, store.ErrUnvouched) {
		return intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority, "%v: start a reflector, or see 'perch status'", err)
	}
	return cmp.Or(ProblemIn(err), UnconfirmedRead())
}

// UnconfirmedRead is the answer to a read whose barrier failed.
func UnconfirmedRead() *api.Problem {
	return intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority,
		"no majority confirmed that this server is up to date: try another control server, or again shortly")
}

// Overloaded is a 429, with the reason.
func Overloaded(why string) *api.Problem {
	return intent.Refusal(http.StatusTooManyRequests, api.CodeOverloaded, "%s, so nothing was saved: send it again in a second", why)
}
