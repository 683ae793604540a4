package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/VictoriaMetrics/metrics"

	"github.com/kestrel-mobile/perch/internal/control/callers"
)

func TestALongAnswerMustFitItsCallersShare(t *testing.T) {
	t.Parallel()
	reader := callers.Caller{Class: callers.Restricted, Name: "reader"}
	c := limiter{callers.NewBudget(callers.Pools{callers.Restricted: {callers.Requests: 10, callers.Memory: 8 << 20}}), requestCounts{metrics.NewSet()}, defaultMemory}
	c.budget.Charge(reader, callers.Memory, 1<<20)
	for size, want := range map[int]int{2 << 20: 200, 7 << 20: 429} {
		w := httptest.NewRecorder()
		c.serve(reader, func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, size)) }, w, httptest.NewRequest("GET", "/", nil))
		if held := c.budget.Held(callers.Restricted); w.Code != want || held != (callers.Amounts{callers.Memory: 1 << 20}) {
			t.Errorf("%d bytes got %d, and left %v held", size, w.Code, held)
		}
	}
}
