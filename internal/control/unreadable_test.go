package control

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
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

// Bug 445.
func TestARequestThatIsNoGoodHTTPGetsAProblemDocument(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	for head, want := range map[string]int{
		"GET /v1/tenants/%zz HTTP/1.1\r\nHost: perch":                                  400,
		"GET /v1/tenants HTTP/1.1":                                                     400,
		"GET /v1/tenants HTTP/1.1\r\nHost: perch\r\nX: " + strings.Repeat("x", 24<<10): 431,
		"POST /v1/batch HTTP/1.1\r\nHost: perch\r\nTransfer-Encoding: gzip":            501,
		"GET /v1/tenants HTTP/3.0\r\nHost: perch":                                      505,
	} {
		conn := must(tls.Dial("tcp", r.addr.String(), &tls.Config{InsecureSkipVerify: true}))
		defer conn.NetConn().Close()
		must(io.WriteString(conn, head+"\r\n\r\n"))
		answer := must(http.ReadResponse(bufio.NewReader(conn), nil))
		body := must(io.ReadAll(answer.Body))
		var problem api.Problem
		kind := answer.Header.Get("Content-Type")
		if json.Unmarshal(body, &problem) != nil || kind != "application/problem+json" || answer.StatusCode != want || problem.Status != want || problem.Code != api.CodeInvalid {
			t.Errorf("%.60q got %d as %s: %s", head, answer.StatusCode, kind, body)
		}
	}
}
