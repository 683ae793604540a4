package callers

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"
)

func TestOneAddressHasOneHandshakeComputedAtATime(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	computing, finish := make(chan string, 4), make(chan struct{})
	l := NewBudget(Pools{Anonymous: {Connections: 10}}).Listen(inner, &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		computing <- hello.ServerName
		<-finish
		return nil, errors.New("there is no certificate")
	}})
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() { io.Copy(io.Discard, conn); conn.Close() }()
		}
	}()
	var callers sync.WaitGroup
	defer callers.Wait()
	letFinish := sync.OnceFunc(func() { close(finish) })
	defer letFinish()
	call := func(name, from string) {
		callers.Go(func() {
			tls.DialWithDialer(&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}, "tcp", inner.Addr().String(), &tls.Config{ServerName: name})
		})
	}
	call("first", "127.0.0.2")
	<-computing
	call("second", "127.0.0.2")
	time.Sleep(100 * time.Millisecond)
	call("other", "127.0.0.3")
	if name := <-computing; name != "other" {
		t.Fatalf("the %s handshake of an address is computed beside its first", name)
	}
	letFinish()
	select {
	case <-computing:
	case <-time.After(2 * turnLimit):
		t.Error("a handshake that failed has kept its turn")
	}
}
