package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/reflector/rib"
)

// portRulesPage bounds, in bytes, what one question of a restore holds up the reflector for.
const portRulesPage = 256 << 10

// A ToldPage is one that a restore was given. That restore takes VMs and groups out of the RIB,
// and if another follows, only these pages still have their rules.
type ToldPage struct {
	Epoch route.Epoch
	Rules []route.PortRules
}

// mostToldPages bounds those that are kept of earlier epochs.
const mostToldPages = 512

// PortRules answers a restore: first by RIB.PortRules, and then with what the last restore of each earlier epoch was told, newest first.
func (r *Relay) PortRules(after route.Seq, from route.PortRulesCursor) route.PortRulesPage {
	known := cmp.Or(r.rib, r.lastGroups.recalled)
	if known == nil {
		return route.PortRulesPage{}
	}
	epoch := known.Intent().Epoch()
	earlier := slices.DeleteFunc(slices.Clone(r.toldPages), func(p ToldPage) bool { return p.Epoch >= epoch })
	if from == (route.PortRulesCursor{}) {
		earlier = earlier[max(0, len(earlier)-mostToldPages):]
		r.toldPages = earlier
	}

	page := route.PortRulesPage{Seq: known.Intent()}
	if from.Earlier == 0 {
		page = known.PortRules(after, from, portRulesPage)
		r.toldPages = append(r.toldPages, ToldPage{epoch, page.Rules})
		if page.Next == (route.PortRulesCursor{}) && r.SaveTold != nil {
			r.SaveTold(slices.Clone(r.toldPages))
		}
	} else if i := len(earlier) - from.Earlier; 0 <= i && i < len(earlier) {
		page.Rules = earlier[i].Rules
	}
	if page.Next == (route.PortRulesCursor{}) && from.Earlier < len(earlier) {
		page.Next.Earlier = from.Earlier + 1
	}
	return page
}

// lastGroups keeps rib.LastGroups on the disk, for a reflector that restarts after the control servers are lost.
type lastGroups struct {
	recalled *rib.RIB  // from the disk; nil once there is an intent
	saved    route.Seq // see rib.GroupsChanged
	dueAt    time.Duration
}

func (r *Relay) beatLastGroups() {
	if r.now >= r.lastGroups.dueAt {
		r.SaveLastGroups()
	}
}

// SaveLastGroups calls SaveGroups if they have changed. A reflector does so last of all, as it stops.
func (r *Relay) SaveLastGroups() {
	if r.rib == nil || r.SaveGroups == nil || r.rib.GroupsChanged() == r.lastGroups.saved {
		return
	}
	image := r.rib.LastGroups()
	r.SaveGroups(image)
	r.lastGroups.saved = r.rib.GroupsChanged()
	const restPerItem = 50 * time.Microsecond // so that a large file takes a small part of the loop's time, and of the disk's
	r.lastGroups.dueAt = r.now + restPerItem*time.Duration(len(image.Objects)+len(image.Away))
}
