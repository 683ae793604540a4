package callers

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"net/netip"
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

// Bug 242. In these handshakes the keys are exchanged after the server has first written.
func TestAKeyExchangeAfterTheFirstHelloTakesATurnToo(t *testing.T) {
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	for name, client := range map[string]*tls.Config{
		"a second hello": {InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP384}},
		"TLS 1.2":        {InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12},
	} {
		t.Run(name, func(t *testing.T) {
			inner, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer inner.Close()
			keys := heldWriter{make(chan struct{}, 16), make(chan struct{})}
			l := NewBudget(Pools{Anonymous: {Connections: 10}}).Listen(inner, &tls.Config{
				Certificates: web.TLS.Certificates, CurvePreferences: []tls.CurveID{tls.CurveP384}, KeyLogWriter: keys,
			}).(*listener)
			go func() {
				for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
					go func() { io.Copy(io.Discard, conn); conn.Close() }()
				}
			}()
			turnIsFree := func(within time.Duration) bool {
				ctx, cancel := context.WithTimeout(t.Context(), within)
				defer cancel()
				done, err := l.turns.Take(ctx, netip.MustParseAddr("127.0.0.1"))
				if err == nil {
					done()
				}
				return err == nil
			}
			var caller sync.WaitGroup
			var conn *tls.Conn
			caller.Go(func() { conn, err = tls.Dial("tcp", inner.Addr().String(), client) })
			<-keys.reached
			if turnIsFree(100 * time.Millisecond) {
				t.Error("the keys are exchanged with no turn")
			}
			close(keys.proceed)
			caller.Wait()
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			conn.Write([]byte("GET"))
			if !turnIsFree(2 * turnLimit) {
				t.Error("a handshake that is over has kept its turn")
			}
		})
	}
}

// A heldWriter holds a handshake up where it has just computed its keys.
type heldWriter struct{ reached, proceed chan struct{} }

func (w heldWriter) Write(p []byte) (int, error) {
	w.reached <- struct{}{}
	<-w.proceed
	return len(p), nil
}
