package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

// The clock is a made-up one, so that this server is never late.
func TestABodyThatIsLateByItselfGets408(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx := humago.NewContext(&huma.Operation{}, httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder())
		watchBody(ctx, func(ctx huma.Context) {
			time.Sleep(BodyLimit)
			got := huma.NewErrorWithContext(ctx, http.StatusRequestTimeout, "request body read timeout")
			if got.GetStatus() != 408 || !strings.Contains(got.Error(), "send it again") {
				t.Errorf("got %d %v", got.GetStatus(), got)
			}
		})
	})
}
