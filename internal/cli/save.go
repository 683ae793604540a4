package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// Timing says how long a saved write took from the moment that it was sent.
type Timing struct {
	SavedMS     float64 `json:"saved_ms,omitempty"`
	ConvergedMS float64 `json:"converged_ms,omitempty"` // only if that was waited for, and came

	waited     bool
	waitFailed error  // why no server said whether the write has converged
	superseded string // what the write had set, if a later one has replaced that
}

// save sends one op, or several as an atomic batch under the first one's key. With wait, it returns once every host
// that is up has them, or the server has tired of waiting: each result then says which.
func (c *Cluster) save(ctx context.Context, ops []api.Op, wait bool) ([]api.Result, Timing, error) {
	if wait {
		_, _ = c.Status(ctx) // keeps the TLS handshake out of the times; a failure will show again
	}
	mayBeRepeat := ops[0].Key != ""
	key := cmp.Or(ops[0].Key, rand.Text())
	for i := range ops {
		ops[i].Key = ""
	}
	send := func(client *api.Client) ([]api.Result, error) {
		if len(ops) > 1 {
			return client.AtomicWithKey(ctx, key, ops)
		}
		ops[0].Key = key
		result, err := client.Do(ctx, ops[0])
		return []api.Result{result}, err
	}
	began := time.Now()
	results, err := send(c.Client)
	timing := Timing{SavedMS: msSince(began), waited: wait}
	if err == nil && mayBeRepeat { // which gets its first answer, whatever has been done since
		for i, r := range results {
			if subject, is := c.isSuperseded(ctx, ops[i], r); is {
				timing.superseded = subject
			}
		}
	}
	if err != nil || !wait {
		return results, timing, err
	}

	// One request has one answer, and we want two times. A repeat under the same
	// key changes nothing, but it does wait. Its failure cannot unsave the change.
	again, err := send(c.Converged())
	if err != nil {
		timing.waitFailed = err
		return results, timing, nil
	}
	if !slices.ContainsFunc(again, func(r api.Result) bool { return r.Status == http.StatusAccepted }) {
		timing.ConvergedMS = msSince(began)
	}
	return again, timing, nil
}

func (t Timing) ranOut() bool { return t.waited && t.ConvergedMS == 0 && t.waitFailed == nil }

// Problem says if the write no longer holds, or the wait was in vain.
func (t Timing) Problem() string {
	switch {
	case t.superseded != "":
		return fmt.Sprintf("the change was saved, but %s has been changed since; to make it again, use a new key", t.superseded)
	case t.waitFailed != nil:
		return fmt.Sprintf("the change is saved, but the wait for it failed (%v); see 'perch status'", t.waitFailed)
	case t.ranOut():
		return "the change is saved, but not every host has confirmed it; see 'perch host list' for those that lag"
	}
	return ""
}

func (t Timing) print(w io.Writer) {
	if !t.waited {
		return
	}
	fmt.Fprintf(w, "saved after %.1f ms", t.SavedMS)
	if t.ConvergedMS != 0 {
		fmt.Fprintf(w, ", converged after %.1f ms", t.ConvergedMS)
	}
	fmt.Fprintln(w)
}

func msSince(t time.Time) float64 { return float64(time.Since(t).Microseconds()) / 1000 }
