// Package resolve dials an address that may be a DNS name, so that a slow or dead
// nameserver keeps nobody from a server that has been found once.
//
// An address that is out of date does no harm: whoever answers there must prove itself by TLS.
package resolve

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// freshWait is how long a lookup is waited for if an earlier one has found the name.
	freshWait = 50 * time.Millisecond
	// askAgain is how soon another lookup begins while one is unanswered, as its question may have been lost in a cut.
	askAgain = 500 * time.Millisecond
	// lookupLimit lets the system's resolver go through several nameservers, at 5 s for each.
	lookupLimit = 30 * time.Second
	// nextAddress is how long one of a name's addresses has before the next is tried as well.
	nextAddress = 200 * time.Millisecond
)

// lookUp uses a new Resolver each time, as one would join a lookup to another that is unanswered.
var lookUp = func(ctx context.Context, host string) ([]netip.Addr, error) {
	return new(net.Resolver).LookupNetIP(ctx, "ip", host)
}

// UseLookUp has a test's function play the nameservers, until undo is called. No dial may be under way at either time.
func UseLookUp(f func(ctx context.Context, host string) ([]netip.Addr, error)) (undo func()) {
	before := lookUp
	lookUp = f
	return func() {
		lookUp = before
		names.Clear()
	}
}

// names has a *name for each that this process has dialled.
var names sync.Map

type name struct {
	mu       sync.Mutex
	found    []netip.Addr  // by the last lookup that succeeded
	err      error         // of the last that ended
	askedAt  time.Time     // when the last began; zero once any has ended
	answered chan struct{} // closed and replaced when one ends
}

// ask starts a lookup, unless a recent one is under way. The lookup outlasts its caller, for the next one's sake.
func (n *name) ask(host string) (answered <-chan struct{}, patience time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.askedAt) >= askAgain {
		n.askedAt = time.Now()
		go func(lookUp func(context.Context, string) ([]netip.Addr, error)) {
			ctx, cancel := context.WithTimeout(context.Background(), lookupLimit)
			defer cancel()
			n.take(lookUp(ctx, host))
		}(lookUp)
	}
	if n.found != nil {
		return n.answered, freshWait
	}
	return n.answered, askAgain
}

func (n *name) take(ips []netip.Addr, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil {
		n.found = ips
	}
	n.err = err
	n.askedAt = time.Time{}
	close(n.answered)
	n.answered = make(chan struct{})
}

func ipsOf(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}, nil
	}
	known, _ := names.LoadOrStore(host, &name{answered: make(chan struct{})})
	for n := known.(*name); ; {
		answered, patience := n.ask(host)
		ended := false
		select {
		case <-answered:
			ended = true
		case <-time.After(patience):
		case <-ctx.Done():
			return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no nameserver has answered", Name: host, IsTimeout: true}
		}
		n.mu.Lock()
		found, err := n.found, n.err
		n.mu.Unlock()
		if found != nil {
			return found, nil
		}
		if ended && err != nil {
			return nil, err
		}
	}
}

// Addresses returns those of a host and port. If from is valid, and some are of its family, it returns only those.
func Addresses(ctx context.Context, address string, from netip.Addr) (all []netip.AddrPort, _ error) {
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := net.LookupPort("tcp", service)
	if err != nil {
		return nil, err
	}
	ips, err := ipsOf(ctx, cmp.Or(host, "0.0.0.0")) // as in package net, no host means this machine
	if err != nil {
		return nil, err
	}
	alike := func(ip netip.Addr) bool { return CanReach(from, ip) }
	onlyAlike := slices.ContainsFunc(ips, alike)
	for _, ip := range ips {
		if alike(ip) || !onlyAlike {
			all = append(all, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
		}
	}
	return all, nil
}

// CanReach reports whether a socket can be bound to one address and send to another: both must be IPv4, or both IPv6.
func CanReach(from, to netip.Addr) bool {
	return from.IsValid() && !from.IsUnspecified() && from.Unmap().Is4() == to.Unmap().Is4()
}

// Dial opens a TCP connection. The dialer's timeout is for each attempt to connect, and leaves out the lookup.
// The source address is from, if that can reach the other end, and otherwise the system's choice.
func Dial(ctx context.Context, dialer net.Dialer, from netip.Addr, address string) (net.Conn, error) {
	all, err := Addresses(ctx, address, from)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	if CanReach(from, all[0].Addr()) {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))
	}
	if len(all) == 1 {
		return dialer.DialContext(ctx, "tcp", all[0].String())
	}
	return dialAny(ctx, dialer, all)
}

// dialAny returns the first connection that is made, or else the first error.
func dialAny(ctx context.Context, dialer net.Dialer, all []netip.AddrPort) (first net.Conn, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var attempts sync.WaitGroup
	for _, to := range all {
		ended := make(chan struct{})
		attempts.Go(func() {
			defer close(ended)
			conn, err := dialer.DialContext(ctx, "tcp", to.String())
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err != nil:
				failure = cmp.Or(failure, err)
			case first == nil:
				first = conn
				cancel()
			default:
				conn.Close()
			}
		})
		select {
		case <-ended:
		case <-time.After(nextAddress):
		}
	}
	attempts.Wait()
	if first != nil {
		return first, nil
	}
	return nil, failure
}
