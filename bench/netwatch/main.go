// Netwatch logs the stalls of a machine and of its network, with no part of Perch involved.
// Run it on every machine of a lab, and compare its logs with the times of a benchmark or a check.
//
//	netwatch -every 50ms m1 m2 m3
//
// It answers UDP pings, and pings the machines that are named. Each line begins with a Unix time:
//
//	TIME silent PEER MS     a ping that was sent at TIME, or any later one, was first answered after MS
//	TIME unanswered PEER    the same, said early, since a machine that is gone never answers
//	TIME paused MS          this program was kept from running
//	TIME counters ...       what the kernel counted in the second before
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"net"
	"net/netip"
	"sync"
	"time"
)

var (
	port  = flag.Int("port", 7500, "the UDP port on which every machine answers pings")
	every = flag.Duration("every", 50*time.Millisecond, "time between two pings to one machine")
	slow  = flag.Duration("slow", 30*time.Millisecond, "log a silence or a pause that is longer than this")
)

// missed is how many pings in a row must lack an answer for a line "unanswered".
const missed = 8

func main() {
	log.SetFlags(0)
	flag.Parse()
	answers, err := net.ListenUDP("udp4", &net.UDPAddr{Port: *port})
	check(err)
	go echo(answers)
	go logCounters()
	if flag.NArg() > 0 {
		p := newPinger(flag.Args())
		go p.send()
		go p.receive()
	}
	logPauses()
}

func echo(conn *net.UDPConn) {
	packet := make([]byte, 8)
	for {
		n, from, err := conn.ReadFromUDPAddrPort(packet)
		check(err)
		conn.WriteToUDPAddrPort(packet[:n], from)
	}
}

// A pinger pings its peers in turn. A ping holds the time at which it was sent.
type pinger struct {
	conn  *net.UDPConn
	peers map[netip.AddrPort]*peer
	order []*peer

	mu sync.Mutex // guards every peer's unanswered
}

type peer struct {
	name       string
	addr       netip.AddrPort
	unanswered []time.Time // when each ping since the last one that was answered was sent
}

func newPinger(names []string) *pinger {
	conn, err := net.ListenUDP("udp4", nil)
	check(err)
	p := &pinger{conn: conn, peers: map[netip.AddrPort]*peer{}}
	for _, name := range names {
		ip, err := net.ResolveIPAddr("ip4", name)
		check(err)
		to := &peer{name: name, addr: netip.AddrPortFrom(netip.MustParseAddr(ip.String()), uint16(*port))}
		p.peers[to.addr] = to
		p.order = append(p.order, to)
	}
	return p
}

func (p *pinger) send() {
	due := time.Now()
	for {
		for _, to := range p.order {
			due = due.Add(*every / time.Duration(len(p.order)))
			time.Sleep(time.Until(due))
			now := time.Now()
			p.mu.Lock()
			to.unanswered = append(to.unanswered, now)
			if len(to.unanswered) == missed {
				say(to.unanswered[0], "unanswered %s", to.name)
			}
			p.mu.Unlock()
			p.conn.WriteToUDPAddrPort(binary.BigEndian.AppendUint64(nil, uint64(now.UnixNano())), to.addr)
		}
	}
}

func (p *pinger) receive() {
	packet := make([]byte, 8)
	for {
		_, from, err := p.conn.ReadFromUDPAddrPort(packet)
		check(err)
		if p.peers[from] != nil {
			p.answered(p.peers[from], int64(binary.BigEndian.Uint64(packet)))
		}
	}
}

// answered notes the answer to the ping that was sent at a time, in Unix nanoseconds.
func (p *pinger) answered(from *peer, sent int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(from.unanswered) == 0 || from.unanswered[0].UnixNano() > sent {
		return
	}
	since := from.unanswered[0]
	for len(from.unanswered) > 0 && from.unanswered[0].UnixNano() <= sent {
		from.unanswered = from.unanswered[1:]
	}
	if time.Since(since) > *slow {
		say(since, "silent %s %d", from.name, time.Since(since).Milliseconds())
	}
}

func logPauses() {
	const nap = 10 * time.Millisecond
	for {
		before := time.Now()
		time.Sleep(nap)
		paused := time.Since(before) - nap
		if paused > *slow {
			say(before, "paused %d", paused.Milliseconds())
		}
	}
}

func say(at time.Time, format string, args ...any) {
	fmt.Printf("%.3f %s\n", float64(at.UnixMilli())/1000, fmt.Sprintf(format, args...))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
