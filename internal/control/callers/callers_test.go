package callers

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/time/rate"
	"pgregory.net/rapid"
)

func takeAll(b *Budget, c Caller) (n int) {
	for b.Take(c, Requests, 1) {
		n++
	}
	return n
}

func TestGreedyCallersLeaveRoom(t *testing.T) {
	b := NewBudget(Pools{Restricted: {Requests: 1000}, Admin: {Requests: 1000}})
	for i, want := range []int{500, 250, 125, 63} {
		if got := takeAll(b, Caller{Restricted, fmt.Sprint(i)}); got != want {
			t.Errorf("caller %d got %d, want %d", i, got, want)
		}
	}
	for i := 4; i < 100; i++ {
		if takeAll(b, Caller{Restricted, fmt.Sprint(i)}) == 0 {
			t.Fatalf("caller %d got nothing", i)
		}
	}
	if got := takeAll(b, Caller{Admin, "0"}); got != 500 {
		t.Errorf("the admin got %d", got)
	}
}

// connect offers a budget a connection that was accepted some time after the first.
func connect(b *Budget, ip string, after time.Duration) (c *Conn, admitted bool, evicted []*Conn) {
	socket, _ := net.Pipe()
	c = (&listener{budget: b}).wrap(socket)
	c.source = Source(ip + ":1")
	c.accepted = time.Unix(0, 0).Add(after)
	admitted, evicted = b.admit(c)
	return c, admitted, evicted
}

func TestWhichConnectionMakesRoom(t *testing.T) {
	const room = 2 * ordinaryConnections
	b := NewBudget(Pools{Anonymous: {Connections: room}})
	connect(b, "192.0.2.1", 0)
	var flood []*Conn
	for i := range room - 1 {
		c, _, _ := connect(b, fmt.Sprintf("[2001:db8::%x]", i), time.Millisecond)
		flood = append(flood, c)
	}
	if _, admitted, evicted := connect(b, "[2001:db8::1]", time.Second); admitted || evicted != nil {
		t.Error("a flooding source displaced a connection of its own that was under a second old")
	}
	if _, admitted, evicted := connect(b, "192.0.2.2", time.Second); !admitted || !slices.Equal(evicted, flood[:1]) {
		t.Error("another source did not take the place of the flood's oldest connection")
	}
	if _, admitted, evicted := connect(b, "[2001:db8::1]", 2*time.Second); !admitted || !slices.Equal(evicted, flood[1:2]) {
		t.Error("a connection that had had its second was not displaced")
	}

	// In a flood from many addresses, two connections from one are not singled out.
	b = NewBudget(Pools{Anonymous: {Connections: 3}})
	oldest, _, _ := connect(b, "192.0.2.1", 0)
	connect(b, "192.0.2.2", 1)
	connect(b, "192.0.2.2", 2)
	if _, _, evicted := connect(b, "192.0.2.3", 3); !slices.Equal(evicted, []*Conn{oldest}) {
		t.Error("the oldest connection of all was not the one to go")
	}
}

func TestAConnectionIsATokensWhileThatIsGood(t *testing.T) {
	b := NewBudget(Pools{Anonymous: {Connections: 2, Streams: 10}, Restricted: {Connections: 2, Streams: 10}})
	token := Caller{Restricted, "blue"}
	good := true
	first, _, _ := connect(b, "192.0.2.1", 0)
	second, _, _ := connect(b, "192.0.2.1", 0)
	first.receive(frameHeader{kind: frameHeaders, stream: 1})
	if !first.Identify(token, func() bool { return good }) || second.Identify(token, nil) {
		t.Fatal("a token may have half of two connections")
	}
	b.Review()
	if held := b.Held(Restricted); held != (Amounts{Connections: 1, Streams: 1}) {
		t.Errorf("the token holds %v", held)
	}

	good = false
	b.Review()
	if b.Held(Restricted) != (Amounts{Streams: 1}) || b.Held(Anonymous) != (Amounts{Connections: 2}) {
		t.Errorf("once it is revoked the token holds %v, and its address %v", b.Held(Restricted), b.Held(Anonymous))
	}
	first.Close()
	second.Close()
	if len(b.accounts[Anonymous])+len(b.accounts[Restricted]) != 0 || b.free[Anonymous] != (Amounts{Connections: 2, Streams: 10}) {
		t.Errorf("with no connection, %v is free", b.free[Anonymous])
	}
}

func TestStreamsWaitUntilOthersEnd(t *testing.T) {
	b := NewBudget(Pools{Anonymous: {Connections: 10, Streams: 8}})
	open := func(c *Conn) (n int) {
		for {
			taken, _ := c.receive(frameHeader{kind: frameHeaders, stream: c.lastStream + 2})
			if !taken {
				return n
			}
			n++
		}
	}
	busy, _, _ := connect(b, "192.0.2.1", 0)
	if n := open(busy); n != 4 {
		t.Errorf("one address opened %d streams of 8", n)
	}
	busy.sent(frameHeader{kind: frameHeaders, stream: 2}) // the body has yet to follow
	busy.sent(frameHeader{kind: frameData, flags: flagEndStream, stream: 4})
	busy.sent(frameHeader{kind: frameReset, stream: 4})
	busy.receive(frameHeader{kind: frameReset, stream: 6})
	if n := open(busy); n != 2 {
		t.Errorf("two streams ended, and %d more were opened", n)
	}
	for range 9 {
		c, _, _ := connect(b, "192.0.2.1", 0)
		if open(c) == 0 {
			t.Fatal("a new connection cannot show its token")
		}
	}
}

func TestMoreConnectionsDoNotWinAllStreams(t *testing.T) {
	b := NewBudget(Pools{Anonymous: {Connections: 50, Streams: 900}})
	for range 50 {
		c, _, _ := connect(b, "192.0.2.1", 0)
		c.frameRate.SetLimit(rate.Inf)
		for taken := true; taken; {
			taken, _ = c.receive(frameHeader{kind: frameHeaders, stream: c.lastStream + 2})
		}
	}
	if held := b.Held(Anonymous)[Streams]; held > 600+50 {
		t.Errorf("one caller holds %d streams of 900", held)
	}
}

func TestStreamsOpenedBeforeATokenIsShownDoNotPassItsShare(t *testing.T) {
	b := NewBudget(Pools{Anonymous: {Connections: 50, Streams: 100}, Restricted: {Connections: 100, Streams: 200}})
	for range 50 {
		c, _, _ := connect(b, "192.0.2.1", 0)
		for taken := true; taken; {
			taken, _ = c.receive(frameHeader{kind: frameHeaders, stream: c.lastStream + 2})
		}
		c.Identify(Caller{Restricted, "blue"}, nil)
	}
	if held := b.Held(Restricted)[Streams] + b.Held(Anonymous)[Streams]; held > 100+67+50 {
		t.Errorf("one caller holds %d streams", held)
	}
}

func TestAnAnonymousConnectionIsReadSlowly(t *testing.T) {
	b := NewBudget(Pools{Anonymous: {Connections: 1}})
	c, _, _ := connect(b, "192.0.2.1", 0)
	pings := func() (n int) {
		for range 10_000 {
			if taken, _ := c.receive(frameHeader{kind: 6}); taken {
				n++
			}
		}
		return n
	}
	if n := pings(); n < anonymousFrameBurst || n > 5*anonymousFrameBurst {
		t.Errorf("%d frames were read", n)
	}
	c.Identify(Caller{Admin, "admin"}, nil)
	if n := pings(); n != 10_000 {
		t.Errorf("with a token, %d frames were read", n)
	}
}

func TestFramesAreFoundInPiecesOfAnySize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var want []frameHeader
		var stream []byte
		for range rapid.IntRange(0, 10).Draw(t, "frames") {
			f := frameHeader{rapid.IntRange(0, 300).Draw(t, "length"), rapid.Byte().Draw(t, "kind"), rapid.Byte().Draw(t, "flags"), rapid.Uint32Max(1<<31-1).Draw(t, "stream")}
			want = append(want, f)
			stream = binary.BigEndian.AppendUint32(stream, uint32(f.length)<<8|uint32(f.kind))
			stream = binary.BigEndian.AppendUint32(append(stream, f.flags), f.stream|1<<31)
			stream = append(stream, make([]byte, f.length)...)
		}
		size := rapid.IntRange(1, 400).Draw(t, "piece")

		var scanner frameScanner
		var scanned []frameHeader
		for piece := range slices.Chunk(stream, size) {
			scanner.scan(piece, func(f frameHeader) { scanned = append(scanned, f) })
		}
		if !slices.Equal(scanned, want) {
			t.Fatalf("scanned %v, want %v", scanned, want)
		}

		for start, want := range map[string][]frameHeader{clientPreface: want, "PUT / HTTP/1.1\r\n": nil} {
			sent := append([]byte(start), stream...)
			from := iotest.HalfReader(bytes.NewReader(sent))
			var reader frameReader
			var passed []byte
			var read []frameHeader
			for piece := make([]byte, size); ; {
				n, err := reader.read(from, piece, func(f frameHeader) error {
					read = append(read, f)
					return nil
				})
				passed = append(passed, piece[:n]...)
				if err == io.EOF {
					break
				}
			}
			if !slices.Equal(read, want) || !bytes.Equal(passed, sent) {
				t.Fatalf("read %v, want %v; passed on %d bytes of %d", read, want, len(passed), len(sent))
			}
		}
	})
}
