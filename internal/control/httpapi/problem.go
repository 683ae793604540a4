package httpapi

import (
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
)

const problemType = "application/problem+json"

// An httpError is an api.Problem in the form that huma sends.
type httpError struct{ api.Problem }

func (e *httpError) GetStatus() int { return e.Status }

func (e *httpError) ContentType(string) string { return problemType }

func (e *httpError) GetHeaders() http.Header {
	switch e.Status {
	case http.StatusUnauthorized:
		return http.Header{"Www-Authenticate": {"Bearer"}}
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		header := http.Header{"Retry-After": {"1"}}
		if replica.IsTooLate(&e.Problem) { // every later write on this connection would get the same
			header.Set("Connection", "close")
		}
		return header
	}
	return nil
}

// failure returns a handler's error for a problem, which may be nil.
func failure(p *api.Problem) error {
	if p == nil {
		return nil
	}
	return &httpError{*p}
}

func writeProblem(w http.ResponseWriter, p *api.Problem) {
	maps.Copy(w.Header(), (&httpError{*p}).GetHeaders())
	w.Header().Set("Content-Type", problemType)
	w.WriteHeader(p.Status)
	json.NewEncoder(w).Encode(p)
}

// These variables are huma's only way to shape the errors that it finds itself.
func init() {
	huma.NewError = malformed
	huma.NewErrorWithContext = func(ctx huma.Context, status int, message string, errs ...error) huma.StatusError {
		if status == http.StatusRequestTimeout {
			return &httpError{*lateBody(ctx.Context())}
		}
		return malformed(status, message, errs...)
	}
}

// malformed puts huma's findings into the detail, where a person looks first.
func malformed(status int, message string, errs ...error) huma.StatusError {
	if message == "cannot read request body" {
		status = http.StatusBadRequest // huma says 500, by which any caller that hangs up could set off the alert on failed writes
	}
	const maxFindings = 5
	var findings []string
	for _, err := range errs[:min(len(errs), maxFindings)] {
		if detail, ok := errors.AsType[*huma.ErrorDetail](err); ok {
			findings = append(findings, detail.Location+": "+detail.Message)
		} else if err != nil {
			findings = append(findings, err.Error())
		}
	}
	if len(findings) > 0 {
		message = strings.Join(findings, "; ")
	}
	return &httpError{*intent.Refusal(status, api.CodeInvalid, "%.1000s: correct the request, as %s describes it", message, openAPIPath)}
}
