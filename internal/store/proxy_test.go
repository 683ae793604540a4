package store

import (
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// cut silently drops all between a node and the others named, or everyone.
func (c *cluster) cut(name string, from ...string) {
	if from == nil {
		from = c.everyone()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, other := range from {
		c.cuts[[2]string{name, other}], c.cuts[[2]string{other, name}] = true, true
	}
}

// bar stops new connections from a node, or else those to it. The old ones stay.
func (c *cluster) bar(name string, outward bool) {
	for _, other := range c.everyone() {
		if outward {
			c.barred.Store([2]string{name, other}, true)
		} else {
			c.barred.Store([2]string{other, name}, true)
		}
	}
}

// breakConnections closes the connections that a node has dialled to the others named.
func (c *cluster) breakConnections(name string, to ...string) {
	for _, conn := range c.connections(name, to...) {
		conn.Close()
	}
}

func (c *cluster) connections(name string, to ...string) (conns []net.Conn) {
	for conn, ends := range c.dialled.Range {
		if pair := ends.([2]string); pair[0] == name && slices.Contains(to, pair[1]) {
			conns = append(conns, conn.(net.Conn))
		}
	}
	return conns
}

func (c *cluster) heal() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.cuts)
}

// addressOf returns the IP address that a node listens on, and dials from.
func addressOf(name string) string { return fmt.Sprintf("127.0.%d.%s", name[0], name[1:]) }

func nameAt(addr net.Addr) string {
	ip := addr.(*net.TCPAddr).IP.To4()
	return fmt.Sprintf("%c%d", ip[2], ip[3])
}

func (c *cluster) members(names ...string) (members roster.Members) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		if c.direct {
			c.proxies[name] = c.addrs[name]
		} else if c.proxies[name] == "" {
			listener := must(net.Listen("tcp", "127.0.0.1:0"))
			c.Cleanup(func() { listener.Close() })
			c.proxies[name] = listener.Addr().String()
			go c.proxy(listener, name)
		}
		members = append(members, roster.Member{Name: name, ID: identityOf(name).ID, Addr: c.proxies[name]})
	}
	return members
}

func (c *cluster) proxy(listener net.Listener, name string) {
	forward := func(pair [2]string, dialled, to, from net.Conn) {
		if pair[0][1:] != pair[1][1:] && c.roundTrip.Load() > 0 {
			to = c.delayed(to)
		}
		defer to.Close()
		for buf := make([]byte, 32<<10); ; {
			n, err := from.Read(buf)
			c.mu.Lock()
			cut := c.cuts[pair]
			c.mu.Unlock()
			if _, isDeaf := c.deaf.Load(dialled); cut || isDeaf { // for good, like a connection deep in TCP's back-off
				<-c.Context().Done()
				return
			}
			c.carried.Add(int64(n))
			if slow := c.slowLink.Load(); slow != nil && *slow == pair[1] && pair[0][0] == 'c' {
				time.Sleep(time.Duration(n) * 8 * time.Microsecond) // 1 Mbit/s
			}
			if _, werr := to.Write(buf[:n]); err != nil || werr != nil {
				return
			}
		}
	}
	for {
		from, err := listener.Accept()
		if err != nil {
			return
		}
		c.mu.Lock()
		addr, pair := c.addrs[name], [2]string{nameAt(from.RemoteAddr()), name}
		c.mu.Unlock()
		if _, barred := c.barred.Load(pair); barred {
			from.Close()
		} else if to, err := net.Dial("tcp", addr); err == nil {
			c.dialled.Store(from, pair)
			go forward(pair, from, to, from)
			go forward(pair, from, from, to)
		} else {
			from.Close()
		}
	}
}

// A delayedConn passes on what is written to it half a round trip later.
type delayedConn struct {
	net.Conn
	c     *cluster
	queue chan func()
}

func (c *cluster) delayed(conn net.Conn) net.Conn {
	d := delayedConn{conn, c, make(chan func(), 1024)}
	go func() {
		for write := range d.queue {
			write()
		}
	}()
	return d
}

func (d delayedConn) Write(data []byte) (int, error) {
	due, kept := time.Now().Add(time.Duration(d.c.roundTrip.Load())/2), slices.Clone(data)
	d.queue <- func() {
		time.Sleep(time.Until(due))
		d.Conn.Write(kept) // the reader at the far end notices a failure
	}
	return len(data), nil
}

func (d delayedConn) Close() error {
	d.queue <- func() { d.Conn.Close() }
	close(d.queue)
	return nil
}
