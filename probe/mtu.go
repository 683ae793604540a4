package probe

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// A size fails if none of sizeTries packets, sent sizeGap apart, is delivered within sizeLimit.
	sizeTries = 3
	sizeGap   = 80 * time.Millisecond
	sizeLimit = 400 * time.Millisecond
	// sizesAtOnce finds the limit in two rounds for Ethernet's usual MTU, and in three for jumbo frames.
	sizesAtOnce = 40
)

// A WrongMTU says that the underlay cannot carry a VM's largest packets in one piece.
// Sizes are those of the tenant's IP packets, without the tunnel's headers.
type WrongMTU struct {
	Port      int  // the MTU of the VM's port
	Largest   int  // the largest packet that arrived in one piece
	Fragments bool // larger ones arrive in fragments; if not, they are lost
}

// CheckMTU follows a sized request whose reports were path, and tries packets as large as the
// VM's port takes. It returns nil if they arrive in one piece, which takes one more probe,
// and if the path gives nothing to check. Otherwise it takes up to 2 s.
func (c *Client) CheckMTU(ctx context.Context, host netip.AddrPort, request Request, path []Report) *WrongMTU {
	if len(path) < 2 || path[len(path)-1].MTU <= MinSize {
		return nil
	}
	full := int(path[len(path)-1].MTU)
	delivers := func(size int, dontFragment bool) bool {
		sized := Request{Tenant: request.Tenant, Address: request.Address, Size: uint16(size), DontFragment: dontFragment}
		return c.delivers(ctx, host, sized)
	}
	if delivers(full, true) {
		return nil
	}

	wrong := &WrongMTU{Port: full}
	var trying sync.WaitGroup
	trying.Go(func() { wrong.Fragments = delivers(full, false) })
	wrong.Largest = largest(MinSize, full, func(size int) bool { return delivers(size, true) })
	trying.Wait()
	if wrong.Largest == 0 || wrong.Largest == full { // so it was not their size that lost the first ones
		return nil
	}
	return wrong
}

// largest returns the largest size from low to high that passes, or 0 if none does.
// A size that fails costs a timeout, so each round tries many at once.
func largest(low, high int, passes func(size int) bool) (found int) {
	for low <= high {
		step := (high-low)/sizesAtOnce + 1
		var sizes []int
		for size := low; size < high; size += step {
			sizes = append(sizes, size)
		}
		sizes = append(sizes, high)

		passed := make([]int, len(sizes))
		var trying sync.WaitGroup
		for i, size := range sizes {
			trying.Go(func() {
				if passes(size) {
					passed[i] = size
				}
			})
		}
		trying.Wait()
		best := slices.Max(passed)
		if best == 0 {
			break
		}
		found = best
		low = best + 1
		high = min(high, best+step-1)
	}
	return found
}

func (c *Client) delivers(ctx context.Context, host netip.AddrPort, request Request) bool {
	ctx, cancel := context.WithTimeout(ctx, sizeLimit)
	defer cancel()
	delivered := make(chan struct{}, sizeTries)
	for try := 0; ctx.Err() == nil; try++ {
		if try < sizeTries {
			go func() {
				path, err := c.Send(ctx, host, request)
				if err == nil && path[len(path)-1].Result == Delivered {
					delivered <- struct{}{}
				}
			}()
		}
		select {
		case <-delivered:
			return true
		case <-time.After(sizeGap):
		case <-ctx.Done():
		}
	}
	return false
}
