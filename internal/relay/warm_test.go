package relay

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

func TestATrickleOfAnnouncementsDoesNotKeepTheFeedCold(t *testing.T) {
	const routes, late = 800, 50
	s := newStage()
	image := &wire.Image{Seq: 2 * routes, Hosts: s.relay.rib.Snapshot().Hosts}
	var placed []route.Placement
	for i := range uint32(routes) {
		p := route.Placement{Key: route.KeyOf(1, i), Seq: route.Seq(routes + i), Host: 1}
		placed, image.Away = append(placed, p), append(image.Away, route.VM{Placement: p})
	}
	s.control.say(image)
	s.hosts[0].say(&wire.Announce{Through: image.Seq, Routes: placed[late:]})
	for began := s.now; !s.relay.feed.warm; placed = placed[1:] {
		if s.now-began > time.Second {
			t.Fatalf("nobody is fed after %v, for want of %d routes of %d", s.now-began, s.relay.rib.Owed(), routes)
		}
		s.hosts[0].say(&wire.Announce{Through: image.Seq, Routes: placed[:1]})
		s.pass(nextAnnouncement / 2)
	}
}
