package admission

import "time"

const (
	// A shorter outage than minOutage leaves a backlog that the assured rate covers.
	minOutage = time.Second
	// maxOutage limits the allowance for a backlog, which the hosts must still get in time.
	// With the window's own credit it comes to 36 s of the peak.
	maxOutage = 5 * time.Second
)

// An outageTimer measures for how long writes were offered to the log and none was saved.
type outageTimer struct {
	since time.Time // when the first write since the last saved one was offered, or zero
}

func (o *outageTimer) offered(now time.Time) {
	if o.since.IsZero() {
		o.since = now
	}
}

// length returns how long the outage has lasted, up to maxOutage, or zero if there is none.
func (o *outageTimer) length(now time.Time) time.Duration {
	if o.since.IsZero() || now.Sub(o.since) < minOutage {
		return 0
	}
	return min(now.Sub(o.since), maxOutage)
}

// saved ends the outage, and returns its length.
func (o *outageTimer) saved(now time.Time) time.Duration {
	length := o.length(now)
	o.since = time.Time{}
	return length
}
