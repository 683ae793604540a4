package libvirt

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A restore can put a VM back on this host after its domain has gone, or has lost that interface. Nothing
// in libvirt then names the VM. So the memory keeps the last records that have ended, until the next epoch.

const (
	departuresFile = "departures.json"
	keptDepartures = 1000
)

type departure struct {
	Domain virt.Domain
	Record *record
}

// readDepartures takes a file that is missing or torn for an empty one.
func readDepartures(dir string) (all []departure) {
	if text, err := os.ReadFile(filepath.Join(dir, departuresFile)); err != nil || json.Unmarshal(text, &all) != nil {
		return nil
	}
	return all
}

// saveDepartures needs mu.
func (m *memory) saveDepartures() {
	text, _ := json.Marshal(m.departures) // it has only strings and numbers
	m.warnOf(node.ReplaceFile(filepath.Join(m.dir, departuresFile), text))
}

// noteDeparture keeps a record that its domain no longer has.
func (m *memory) noteDeparture(domain virt.Domain, r *record) {
	ended := &record{Interface: r.Interface, Departed: true, Seen: seen{Epoch: max(r.Seen.Epoch, r.reading.epoch())}}
	if r.vm() != nil {
		ended.Seen.Seq = r.Seen.Seq
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	others := slices.DeleteFunc(m.departures, func(d departure) bool { return d.Record.Port == r.Port })
	m.departures = append(others[max(0, len(others)+1-keptDepartures):], departure{domain, ended})
	m.saveDepartures()
}

// departedDomains returns those with a record that ended before an epoch.
func (m *memory) departedDomains(epoch route.Epoch) (domains []virt.Domain) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, d := range m.departures {
		if d.Record.Seen.Epoch < epoch {
			domains = append(domains, d.Domain)
		}
	}
	return domains
}

// takeDepartures removes and returns the records of a domain that ended before an epoch.
func (m *memory) takeDepartures(id virt.UUID, epoch route.Epoch) (records []*record) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.departures = slices.DeleteFunc(m.departures, func(d departure) bool {
		isDue := d.Domain.UUID == id && d.Record.Seen.Epoch < epoch
		if isDue {
			records = append(records, d.Record)
		}
		return isDue
	})
	return records
}

// recallDepartures has the domain's former VMs compared once in each new epoch.
func (f *follower) recallDepartures() {
	for _, former := range f.memory.takeDepartures(f.domain.UUID, f.cluster.epoch()) {
		if !slices.ContainsFunc(f.records, func(r *record) bool { return r.Port == former.Port }) {
			f.records = append(f.records, former)
		}
	}
}

// endRecords ends those that the domain no longer names, and whose VMs are not left to park.
func (f *follower) endRecords() {
	f.records = slices.DeleteFunc(f.records, func(r *record) bool {
		hasEnded := !r.named && (!r.isOn(f.host) || r.PutBack)
		if hasEnded {
			f.memory.noteDeparture(f.domain, r)
		}
		return hasEnded
	})
}

// outlastsDeparture reports whether the VM's place, as first read in a new epoch, is from after it had left this host.
func (r *record) outlastsDeparture() bool {
	placedInThisEpoch := r.reading.AgeMillis != nil && !r.reading.Inherited
	return placedInThisEpoch || r.Seen.Seq != 0 && r.reading.hasKept(r.Seen.Seq)
}
