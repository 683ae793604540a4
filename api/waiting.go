package api

import (
	"context"
	"encoding/json"
	"net/http"
	"time"
)

// A healthy server may hold a write that waits for convergence for seconds, and a copy of it
// would count against the tenant too. So the client asks that server for its status instead.

// checkOn asks a server whether it is fit to wait, unless another call has asked lately.
func (c *Client) checkOn(ctx context.Context, server int, hedge time.Duration) {
	if !c.servers.dueForCheck(server, hedge/8) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), hedge) // other calls count on it too
		defer cancel()
		o := c.attempt(newTransfer(ctx), server, request{method: http.MethodGet, path: "/v1/status"})
		var status Status
		hasReflector := o.err == nil && json.Unmarshal(o.body, &status) == nil && len(status.Reflectors) > 0
		if o.leader != "" && (hasReflector || CodeOf(o.err) == CodeForbidden) { // a tenant's token learns no more
			c.servers.foundFit(server)
		}
	}()
}

func (s *servers) dueForCheck(i int, every time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	due := time.Since(s.list[i].checkedAt) >= every
	if due {
		s.list[i].checkedAt = time.Now()
	}
	return due
}

func (s *servers) foundFit(i int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list[i].fitAt = time.Now()
}

func (s *servers) fitWithin(i int, d time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.list[i].fitAt) < d
}
