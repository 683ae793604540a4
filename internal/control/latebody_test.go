package control

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

// A readThatTimesOut ends as a body's deadline does, in a server that notices after that long.
type readThatTimesOut time.Duration

func (after readThatTimesOut) Read([]byte) (int, error) {
	time.Sleep(time.Duration(after))
	return 0, os.ErrDeadlineExceeded
}

// Bug 440.
func TestAServerThatStoodStillBlamesNoCallerForALateBody(t *testing.T) {
	t.Parallel()
	for method, path := range map[string]string{http.MethodPost: "/v1/tenants/blue/vms", http.MethodDelete: "/v1/tenants/blue/vms/a"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			req := httptest.NewRequest(method, path, readThatTimesOut(bodyLimit+5*bodySlack))
			req.Header.Set("Authorization", "Bearer secret")
			w := httptest.NewRecorder()
			newRig(t, 0).web.ServeHTTP(w, req)
			if w.Code != 503 {
				t.Errorf("got %d %s", w.Code, w.Body)
			}
		})
	}
}

// The clock is a made-up one, so that this server is never late.
func TestABodyThatIsLateByItselfGets408(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx := humago.NewContext(&huma.Operation{}, httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder())
		watchBody(ctx, func(ctx huma.Context) {
			time.Sleep(bodyLimit)
			got := huma.NewErrorWithContext(ctx, http.StatusRequestTimeout, "request body read timeout")
			if got.GetStatus() != 408 || !strings.Contains(got.Error(), "send it again") {
				t.Errorf("got %d %v", got.GetStatus(), got)
			}
		})
	})
}
