package speaker

import (
	"slices"
	"time"
)

// A late frame does not show whether the narrow link is the edge's or the host's own. So a host that has a fair part of
// the frame lets it go on while it tries another path, and then ends the session whose copy would be whole later.

const (
	// worthKeeping is the longest that the rest of such a frame may take. It bounds the harm of misjudging
	// the other path. With more to come, the host has received so little that it loses little by beginning again.
	worthKeeping = 5 * time.Second
	// longestComparison is how long both copies may come. A new feed that has not shown itself slower by then stays.
	longestComparison = 3 * trial
)

func (session *session) frameIsWorthKeeping(now time.Duration) bool {
	return session.frameDue != 0 && now < session.frameEnds && session.frameEnds <= now+worthKeeping
}

// switchKeepingFrame switches the feed, but leaves the former one subscribed.
// It does nothing, and reports false, unless that one's frame is worth keeping, and no other is being kept.
func (s *Speaker) switchKeepingFrame(to int, now time.Duration) bool {
	former := s.sessions[s.feed.from]
	if s.longFrames.former != nil || !former.frameIsWorthKeeping(now) {
		return false
	}
	s.feed.from = none
	s.switchFeed(to, now)
	s.longFrames.former = former
	former.keepUntil = now + longestComparison
	return true
}

// compareCopies ends the feed's session or the former feed's, once it is known which is slower.
func (s *Speaker) compareCopies(now time.Duration) {
	former := s.longFrames.former
	if former == nil {
		return
	}
	kept, tried := slices.Index(s.sessions, former), s.feed.from
	if kept == none || now >= former.keepUntil {
		s.endFormerFeed(now)
		return
	}
	if tried == none || s.sessions[tried].frameEnds == 0 {
		return
	}
	feed := s.sessions[tried]
	// The older forecast lags behind a link that has recovered, so the new feed must be clearly faster.
	if feed.frameEnds-now < (former.frameEnds-now)*3/4 {
		s.endFormerFeed(now)
		return
	}
	if feed.edge == Direct {
		former.bestUntil = now + worthKeeping
		if former.frameDue != 0 {
			former.frameDue = former.bestUntil
		}
	}
	former.keepUntil = now + directTrial
	s.abandon(feed)
	s.switchFeed(kept, now)
	s.endSession(tried, errOtherPath, now)
}

// endFormerFeed stops the copy that was kept, if there is one.
func (s *Speaker) endFormerFeed(now time.Duration) {
	former := s.longFrames.former
	s.longFrames.former = nil
	if i := slices.Index(s.sessions, former); former != nil && i != none {
		s.endSession(i, errOtherPath, now)
	}
}

// keepsFrameFor returns for how much longer a reflector is not dialled, since a direct session would end a frame that is kept.
func (s *Speaker) keepsFrameFor(reflector int, now time.Duration) time.Duration {
	if reflector == none || s.sessions[reflector] == nil || s.sessions[reflector].edge == Direct {
		return 0
	}
	return max(s.sessions[reflector].keepUntil-now, 0)
}
