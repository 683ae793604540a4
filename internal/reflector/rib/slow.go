package rib

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// slowAnnouncements remembers when announcements last came after half of Wait. It
// keeps those of two hosts, so that no host's own slowness passes for a busy fleet.
type slowAnnouncements struct {
	host    route.HostID  // of the last one
	at      time.Duration // when that came
	otherAt time.Duration // when the last from any other host came
}

func (s *slowAnnouncements) note(h route.HostID, now time.Duration) {
	if h != s.host {
		s.host = h
		s.otherAt = s.at
	}
	s.at = now
}

// lastExcept returns when a host other than h was last slow.
func (s *slowAnnouncements) lastExcept(h route.HostID) time.Duration {
	if h == s.host {
		return s.otherAt
	}
	return s.at
}
