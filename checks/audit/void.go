package main

import "fmt"

// mostLag is how far the recorder may fall behind. A probe that leaves later than this after its deadline is no longer sharp.
const mostLag = 250 * ms

// void gives the reasons why the record cannot show that the promises were kept. The violations that it does show still count.
func (r *Record) void() (reasons []string) {
	if r.Aborted != "" {
		reasons = append(reasons, "the trace was not played to its end: "+r.Aborted)
	}
	if r.Dropped > 0 {
		reasons = append(reasons, fmt.Sprintf("the recorder's own sockets lost %d probes or reports", r.Dropped))
	}
	late, worst := 0, Lag{}
	for _, lag := range r.Lags {
		if lag.By > mostLag {
			late++
		}
		if lag.By > worst.By {
			worst = lag
		}
	}
	if late > 0 {
		reasons = append(reasons, fmt.Sprintf("the probes of %d deadlines left late, by up to %d ms at %s s", late, worst.By.Milliseconds(), r.clock(worst.Due)))
	}
	var stalled Pulse
	for _, p := range r.Pulses {
		if p.Stall > stalled.Stall {
			stalled = p
		}
	}
	if stalled.Stall > mostLag {
		reasons = append(reasons, fmt.Sprintf("the recorder was kept waiting for %d ms before %s s", stalled.Stall.Milliseconds(), r.clock(stalled.At)))
	}
	return reasons
}
