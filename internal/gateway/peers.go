package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A gateway often reaches the API by way of the router that it has just lost. So each tells the tenant's other gateways,
// once a second, whether it can carry packets. They take out one that cannot, and tell one that is out that it is.
// Perch checks each VM's source address, so no other VM can speak in a gateway's name.

const (
	// peerPort is the UDP port for that, at each gateway's address in the tenant, of the prefix's family.
	peerPort   = 7430
	speakEvery = time.Second
	// silence is how long a gateway that has been heard may say nothing, before it is thought to hang.
	silence = 5 * time.Second
)

// A word begins a message, and the first exit's name follows it.
type word string

const (
	stay  word = "stay"  // The sender can carry packets.
	leave word = "leave" // It cannot, and asks to be taken out.
	left  word = "left"  // The receiver is not in the prefix.

	removed word = "removed" // The sender took the receiver out of another exit. The place that it had there follows, in JSON.
	gone    word = "gone"    // The sender has left another exit. Its place follows likewise.

	claim word = "claim" // It is never sent, and stands for a stay that names another first exit.
)

// peers is the socket for those messages. A nil one hears and says nothing.
type peers struct {
	conn   *net.UDPConn
	self   netip.Addr
	device int
	prefix string
	heard  chan message

	mu     sync.Mutex
	state  word // this gateway's; empty until it has one
	others []netip.Addr
	// strangers have spoken since this gateway last did, and are not among others. Each may be a gateway that knows
	// this one and is not known to it, so it is told this one's state too. But it is not believed.
	strangers map[netip.Addr]bool
}

type message struct {
	from  netip.Addr
	word  word
	place place // only with removed and gone; a claim has its Prefix
}

// listenToPeers binds to the tenant's device, so that nothing beyond the router can pass for a gateway.
func listenToPeers(self netip.Addr, device int, prefix string) (*peers, error) {
	link, err := net.InterfaceByIndex(device)
	if err != nil {
		return nil, err
	}
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		closed := raw.Control(func(fd uintptr) { err = unix.BindToDevice(int(fd), link.Name) })
		return cmp.Or(closed, err)
	}}
	conn, err := config.ListenPacket(context.Background(), "udp", netip.AddrPortFrom(self, peerPort).String())
	if err != nil {
		return nil, err
	}
	p := &peers{conn: conn.(*net.UDPConn), self: self, device: device, prefix: prefix, heard: make(chan message, 256), strangers: map[netip.Addr]bool{}}
	go p.run()
	return p, nil
}

// run has a goroutine of its own, so that a gateway that waits for the API does not fall silent.
func (p *peers) run() {
	for {
		p.speak()
		_ = p.conn.SetReadDeadline(time.Now().Add(speakEvery)) // if the socket is closed, the read says so too
		if err := p.receive(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

func (p *peers) receive() error {
	for b := make([]byte, 1024); ; {
		n, from, err := p.conn.ReadFromUDPAddrPort(b)
		if err != nil {
			return err
		}
		text, rest, _ := strings.Cut(string(b[:n]), " ")
		prefix, body, _ := strings.Cut(rest, " ")
		m := message{from: from.Addr(), word: word(text)}
		if (m.word == removed || m.word == gone) && json.Unmarshal([]byte(body), &m.place) != nil {
			continue
		}
		switch {
		case from.Port() != peerPort:
		case prefix == p.prefix:
			p.take(m)
		case m.word == stay:
			p.take(message{from: m.from, word: claim, place: place{Prefix: prefix}})
		}
	}
}

func (p *peers) take(m message) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slices.Contains(p.others, m.from) || m.word == claim && len(p.heard) < cap(p.heard)/2 {
		select {
		case p.heard <- m:
		default: // it will be said again
		}
	} else if m.word == stay || m.word == leave {
		p.strangers[m.from] = true
	}
}

// hear returns what the known gateways have said since the last call, in order.
func (p *peers) hear() (messages []message) {
	if p == nil {
		return nil
	}
	for range len(p.heard) {
		messages = append(messages, <-p.heard)
	}
	return messages
}

// tell sets what this gateway says, and to whom. News goes out at once.
func (p *peers) tell(state word, others []netip.Addr) {
	if p == nil {
		return
	}
	p.mu.Lock()
	isNews := state != p.state
	p.state = state
	p.others = others
	p.mu.Unlock()
	if isNews {
		p.speak()
	}
}

func (p *peers) speak() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, addr := range slices.AppendSeq(slices.Clone(p.others), maps.Keys(p.strangers)) {
		p.send(p.state, addr)
	}
	clear(p.strangers)
}

func (p *peers) send(w word, to netip.Addr, body ...string) {
	if p != nil {
		text := strings.Join(append([]string{string(w), p.prefix}, body...), " ")
		_, _ = p.conn.WriteToUDPAddrPort([]byte(text), netip.AddrPortFrom(to, peerPort)) // it will be said again
	}
}

func (p *peers) sendPlace(w word, from place, to netip.Addr) {
	body, _ := json.Marshal(from) // none of its fields can fail
	p.send(w, to, string(body))
}

func (p *peers) close() {
	if p != nil {
		p.conn.Close()
	}
}
