package session

import (
	"sync"
	"testing"
	"time"
)

// Bug 51. On a very slow link, one record of TLS takes longer than the silence that ends a session.
func TestPartOfARecordIsASignOfLife(t *testing.T) {
	host, reflector := pair(t)
	arriving := make(chan struct{})
	host.Arriving = sync.OnceFunc(func() { close(arriving) })
	go host.Receive()
	startOfARecord := []byte{23, 3, 3, 0x40, 0, 'x'}
	must(reflector.socket.Conn.Write(startOfARecord))
	select {
	case <-arriving:
	case <-time.After(10 * time.Second):
		t.Error("the owner of the session was not told")
	}
}
