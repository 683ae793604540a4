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
	tell := sync.OnceFunc(func() { close(arriving) })
	host.Arriving = func(time.Duration) { tell() }
	go host.Receive()
	startOfARecord := []byte{23, 3, 3, 0x40, 0, 'x'}
	must(reflector.socket.Conn.Write(startOfARecord))
	select {
	case <-arriving:
	case <-time.After(10 * time.Second):
		t.Error("the owner of the session was not told")
	}
}

func TestTheRestOfAFrameIsExpectedAtTheRateSoFar(t *testing.T) {
	began := time.Now()
	a := arrival{size: 1100}
	if left := a.timeLeft(100, began); left != 0 {
		t.Errorf("with no rate, %v are left", left)
	}
	if left := a.timeLeft(300, began.Add(time.Second)); left != 4*time.Second {
		t.Errorf("at 200 bytes a second, 800 take %v", left)
	}
}
