package api

import (
	"net/http"
	"sync/atomic"
)

// lanes is how many connections a busy client has to each server. All requests
// on one HTTP/2 connection pass through the same few goroutines at both ends,
// which on a busy machine carry only some thousands a second.
const lanes = 8

// laneKey is the context key with which Warm picks a lane.
type laneKey struct{}

// connections sends each request by the lane that has the fewest under way. So a
// client that makes one call at a time opens only the first.
type connections struct {
	transports [lanes]*http.Transport
	underWay   [lanes]atomic.Int32
}

func (c *connections) RoundTrip(req *http.Request) (*http.Response, error) {
	lane, chosen := req.Context().Value(laneKey{}).(int)
	for i := 1; i < lanes && !chosen; i++ {
		if c.underWay[i].Load() < c.underWay[lane].Load() {
			lane = i
		}
	}
	c.underWay[lane].Add(1)
	defer c.underWay[lane].Add(-1)
	return c.transports[lane].RoundTrip(req)
}

func (c *connections) CloseIdleConnections() {
	for _, t := range c.transports {
		t.CloseIdleConnections()
	}
}
