package session

import (
	"runtime"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func liveHeap() int {
	runtime.GC()
	runtime.GC() // which empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A reflector has thousands of sessions, and in time each carries a large answer.
func TestLargeMessagesLeaveNoBuffersBehind(t *testing.T) {
	const sessions, budget = 100, 3 << 10 // bytes a session, at both its ends
	poller := must(NewPoller())
	go poller.Run(t.Context())
	member, listener := listening(t)
	caller := dialer(authority, pki.Host)
	got := make(chan wire.Message, sessions)
	var hosts []*Conn
	for range sessions {
		host := NewConn(must(caller.Dial(t.Context(), member, pki.Reflector, wire.HostProtocol)))
		t.Cleanup(host.Close)
		host.SmallRecords, hosts = true, append(hosts, host)
		poller.Add(NewConn(must(listener.Accept())), func() func(wire.Message) { return func(m wire.Message) { got <- m } })
	}
	heapAfter := func(sizes ...int) int {
		for _, host := range hosts {
			for _, size := range sizes {
				host.Send(&wire.Answer{Feed: strings.Repeat("x", size)})
				if m, ok := (<-got).(*wire.Answer); !ok || len(m.Feed) != size {
					t.Fatalf("an answer of %d bytes was damaged", size)
				}
			}
		}
		return liveHeap()
	}
	before := heapAfter(10)
	if grown := (heapAfter(40_000, 300_000, 7000, 600, 10) - before) / sessions; grown > budget {
		t.Errorf("a session keeps %d bytes more than it did; the budget is %d", grown, budget)
	} else {
		t.Logf("a session keeps %d bytes more than it did", grown)
	}
}
