package store

import (
	"net"

	"github.com/kestrel-mobile/perch/internal/roster"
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

func (c *cluster) heal() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.cuts)
}

func (c *cluster) members(from string, names []string) (members roster.Members) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, to := range names {
		pair := [2]string{from, to}
		if c.direct {
			c.proxies[pair] = c.addrs[to]
		} else if c.proxies[pair] == "" {
			listener := must(net.Listen("tcp", "127.0.0.1:0"))
			c.Cleanup(func() { listener.Close() })
			c.proxies[pair] = listener.Addr().String()
			go c.proxy(listener, pair)
		}
		members = append(members, roster.Member{Name: to, Addr: c.proxies[pair]})
	}
	return members
}

func (c *cluster) proxy(listener net.Listener, pair [2]string) {
	forward := func(to, from net.Conn) {
		defer to.Close()
		for buf := make([]byte, 32<<10); ; {
			n, err := from.Read(buf)
			c.mu.Lock()
			cut := c.cuts[pair]
			c.mu.Unlock()
			if cut { // for good, like a connection deep in TCP's back-off
				<-c.Context().Done()
				return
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
		addr := c.addrs[pair[1]]
		c.mu.Unlock()
		if to, err := net.Dial("tcp", addr); err == nil {
			go forward(to, from)
			go forward(from, to)
		} else {
			from.Close()
		}
	}
}
