package judge

import "github.com/kestrel-mobile/perch/harness/check/record"

// A process is one run of a host's agent, from a start until it is killed.
type process struct {
	host    node
	started record.Time
}

func (s *state) process(h node) process { return process{h, s.started[h]} }
