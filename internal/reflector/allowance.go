package reflector

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Each host has an allowance of the reflector's work, counted in bytes. It belongs
// to the host's id, so a new session does not renew it. An honest host stays
// within it even while it changes its feed as fast as it may.
const (
	allowanceRate = 8 << 20  // a second
	allowanceMost = 64 << 20 // saved up

	messageCost = 256
	refreshCost = 64 << 10
	// Each byte of an Announce counts as so many. Its rows are decoded and looked up one by
	// one, while other hosts' messages wait.
	announceWeight = 8
	// A session, and whatever may be answered with a whole table: eight a second.
	tableCost = 1 << 20
)

// The largest frames that a host may send.
const (
	largestAnswer   = wire.LargestAnswer // to a query for its whole table
	largestSummary  = 4 << 20            // an answer to any other query
	largestAnnounce = 2 << 20            // a row for every change in the history
	largestResult   = 3 << 19            // as many pongs as were asked for, each with all the spans that it has room for
	largestOther    = 64 << 10
)

var errOverdrawn = errors.New("this host sends far more than any should: restart it, or remove it with 'perch host remove'")

// allowances has an entry for each host that has connected, which the CA bounds.
type allowances struct {
	mu     sync.Mutex
	byHost map[uint32]*allowance
}

type allowance struct {
	mu sync.Mutex
	// repaidAt is when the host will have saved up all that it can.
	repaidAt time.Time
}

func (as *allowances) of(host uint32) *allowance {
	as.mu.Lock()
	defer as.mu.Unlock()
	if as.byHost == nil {
		as.byHost = map[uint32]*allowance{}
	}
	if as.byHost[host] == nil {
		as.byHost[host] = new(allowance)
	}
	return as.byHost[host]
}

// spend fails, and spends nothing, if the host cannot afford it.
func (a *allowance) spend(bytes int) error {
	const most = allowanceMost / allowanceRate * time.Second
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	repaidIn := max(a.repaidAt.Sub(now), 0) + time.Duration(bytes)*time.Second/allowanceRate
	if repaidIn > most {
		return errOverdrawn
	}
	a.repaidAt = now.Add(repaidIn)
	return nil
}

// A meter charges one session to its host's allowance. It is also the session's
// link, in order to see the queries: a host does not pay for what it was asked.
type meter struct {
	wire.Link
	*allowance
	// These count the queries that have no answer yet: those for a whole table, and the others.
	tablesAsked, summariesAsked atomic.Int64
}

func (m *meter) Queue(frame []byte) {
	if wire.Holds[*wire.Query](frame) {
		query, _ := new(wire.Decoder).Decode(frame) // which this reflector has just encoded
		if query.(*wire.Query).About == wire.AboutRoutes {
			m.tablesAsked.Add(1)
		} else {
			m.summariesAsked.Add(1)
		}
	}
	m.Link.Queue(frame)
}

// screen charges for a frame before it is read, and so before it takes memory.
func (m *meter) screen(header []byte) error {
	size, limit := wire.FrameSize(header), largestOther
	cost := messageCost + size
	isAnswer := wire.Holds[*wire.Answer](header)
	switch {
	case wire.Holds[*wire.Announce](header):
		limit, cost = largestAnnounce, messageCost+announceWeight*size
	case wire.Holds[*wire.PingResult](header):
		limit = largestResult
	case isAnswer && size <= largestSummary && m.summariesAsked.Load() > 0:
		m.summariesAsked.Add(-1)
		return nil
	case isAnswer && size <= largestAnswer && m.tablesAsked.Load() > 0:
		m.tablesAsked.Add(-1)
		return nil
	}
	if size > limit {
		return fmt.Errorf("%w: a frame of kind %d with %d bytes, from a host", wire.ErrMalformed, header[0], size)
	}
	return m.spend(cost)
}

// weigh charges for the work that a message asks for.
func (m *meter) weigh(message wire.Message) error {
	switch message := message.(type) {
	case *wire.Subscribe:
		if message.On {
			return m.spend(tableCost)
		}
	case *wire.Refresh:
		if message.Snapshot {
			return m.spend(tableCost)
		}
		return m.spend(refreshCost)
	}
	return nil
}
