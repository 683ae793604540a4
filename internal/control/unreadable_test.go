package control

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
)

// Bug 443.
func TestAQueryThatCannotBeReadIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	must(r.client.Start(t.Context(), "blue", "web", "host-1")) // seq 4
	for _, query := range []string{"wait=converged%", "if_match=1;"} {
		w := r.curl("POST /v1/tenants/blue/vms/web/move?"+query, `{"host": "host-2"}`)
		if w.Code != 400 || !strings.Contains(w.Body.String(), api.CodeInvalid) || r.machine.Seq() != 4 {
			t.Errorf("a move with ?%s got %d: %s", query, w.Code, w.Body)
		}
	}
}

func TestARequestThatIsNoGoodHTTPGetsAProblemDocument(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	conn := must(tls.Dial("tcp", r.addr.String(), &tls.Config{InsecureSkipVerify: true}))
	defer conn.NetConn().Close()
	must(io.WriteString(conn, "GET /v1/tenants/%zz HTTP/1.1\r\nHost: perch\r\n\r\n"))
	answer := must(http.ReadResponse(bufio.NewReader(conn), nil))
	defer answer.Body.Close()
	knownbug.Expect(t, knownbug.Bug{ID: "445", Failure: "got 400 as text/plain"}, func() error {
		if kind := answer.Header.Get("Content-Type"); kind != "application/problem+json" {
			return fmt.Errorf("it got %d as %s", answer.StatusCode, kind)
		}
		return nil
	})
}
