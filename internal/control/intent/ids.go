package intent

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// tenantIDs issues the tenant ids of one epoch. Packets carry these ids, so one that
// is issued twice can send a packet to another tenant.
//
// Ids count up. But a state that may have been rolled back cannot know which ids came
// after it, and only the clock has not gone back with it. So the count then jumps to
// a place that the clock chooses, and wraps round at the end of the epoch's range.
type tenantIDs struct {
	used     []idRange // in the order of issue; snapshots share it, so it is never changed in place
	mustJump bool
}

type idRange struct{ first, last route.TenantID }

// jumpTick is the time in which the place of a jump moves on by one id. So two
// histories that both jump from one snapshot stay apart, unless the first created
// tenants faster than this. The places repeat after 22 minutes.
const jumpTick instant = 10

// issue returns an id that it has not issued before, or false if none is left.
func (ids *tenantIDs) issue(epoch route.Epoch, now instant) (route.TenantID, bool) {
	_, base := epoch.Start()
	size := epoch.LastTenant() - base
	last := base
	if len(ids.used) > 0 {
		last = ids.used[len(ids.used)-1].last
	}
	offset := last - base // of the next id, from the first of the epoch
	if ids.mustJump {
		// The quarter of the range after the last id is left to a lost history that
		// counted up, and the quarter before it to this one's own counting.
		offset += size/4 + route.TenantID(now/jumpTick%instant(size/2))
	}
	for range len(ids.used) + 1 {
		id := base + 1 + offset%size
		taken := slices.IndexFunc(ids.used, func(r idRange) bool { return r.first <= id && id <= r.last })
		if taken < 0 {
			ids.note(id)
			return id, true
		}
		offset = ids.used[taken].last - base
	}
	return 0, false
}

func (ids *tenantIDs) note(id route.TenantID) {
	ids.mustJump = false
	ids.used = slices.Clone(ids.used)
	if n := len(ids.used); n > 0 && ids.used[n-1].last+1 == id {
		ids.used[n-1].last = id
	} else {
		ids.used = append(ids.used, idRange{id, id})
	}
}

// hostIDs issues host ids. They count up, and skip those that a lost history has
// issued, as far as any node can show that: see applyClaim.
type hostIDs struct {
	last     route.HostID
	mustSkip bool
}

// unseenHosts is how many ids are skipped while a rollback is neither shown nor ruled
// out. That follows every loss of power, and each id adds to the time of a round of
// the feed, so it is less than route.LostHosts.
const unseenHosts = 64

func (ids *hostIDs) next() route.HostID {
	if ids.mustSkip {
		return ids.last + 1 + unseenHosts
	}
	return ids.last + 1
}

// highestToChoose returns the highest id that an admin may give a host. The upper half is
// reached only by counting up, so that one wrong number cannot use up the ids for good.
func (ids *hostIDs) highestToChoose() route.HostID { return max(route.MaxHost/2, ids.next()) }

// issued notes that a host has an id, which an admin may also have chosen.
func (ids *hostIDs) issued(id route.HostID) {
	if id >= ids.next() {
		ids.mustSkip = false
	}
	ids.last = max(ids.last, id)
}

func (ids *hostIDs) skipTo(last uint64) {
	ids.last = max(ids.last, route.HostID(min(last, uint64(route.MaxHost))))
}

func (c *coder) tenantIDs(ids *tenantIDs) {
	list(c, &ids.used, func(c *coder, r *idRange) {
		number(c, &r.first)
		number(c, &r.last)
	})
	c.bool(&ids.mustJump)
}

func (c *coder) hostIDs(ids *hostIDs) {
	number(c, &ids.last)
	c.bool(&ids.mustSkip)
}
