package control

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/httpapi"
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
			req := httptest.NewRequest(method, path, readThatTimesOut(httpapi.BodyLimit+500*time.Millisecond))
			req.Header.Set("Authorization", "Bearer secret")
			w := httptest.NewRecorder()
			newRig(t, 0).web.ServeHTTP(w, req)
			if w.Code != 503 {
				t.Errorf("got %d %s", w.Code, w.Body)
			}
		})
	}
}
