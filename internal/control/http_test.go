package control

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAHugeBodyIsAnsweredOnceItIsSent(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	web := httptest.NewServer(r.web)
	defer web.Close()
	conn := must(net.Dial("tcp", web.Listener.Addr().String()))
	defer conn.Close()

	body := make([]byte, 16<<20) // more than the sockets hold
	fmt.Fprintf(conn, "POST /v1/tenants/blue/vms HTTP/1.1\r\nHost: perch\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n",
		"secret", len(body))
	if _, err := conn.Write(body); err != nil {
		t.Fatal(err)
	}
	answer := must(http.ReadResponse(bufio.NewReader(conn), nil))
	if answer.StatusCode != http.StatusRequestEntityTooLarge || answer.Header.Get("Content-Type") != "application/problem+json" {
		t.Errorf("got %s, as %s", answer.Status, answer.Header.Get("Content-Type"))
	}
}
