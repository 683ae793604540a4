package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// Roster returns the newest roster that the node has heard of, and a channel
// that is closed when there is a newer one.
func (d *Dir) Roster() (roster.Roster, <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.changed == nil {
		d.changed = make(chan struct{})
	}
	return d.roster, d.changed
}

// Offer takes a roster, if it is newer than the node's and the control servers
// have signed it. It counts from then on even if it could not be saved.
func (d *Dir) Offer(r roster.Roster) error {
	if !d.isNews(r) {
		return nil
	}
	if err := d.check(r); err != nil {
		return err
	}
	d.saving.Lock()
	defer d.saving.Unlock()
	if !d.isNews(r) {
		return nil
	}
	err := saveRoster(filepath.Join(d.Path, RosterFile), EncodeRoster(r))
	d.take(r)
	return err
}

func (d *Dir) check(r roster.Roster) error {
	if err := d.VerifyRoster(r); err != nil {
		return err
	}
	return r.Check()
}

// take makes a roster count, and reports whether it was news.
func (d *Dir) take(r roster.Roster) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r.Version <= d.roster.Version {
		return false
	}
	if d.changed != nil {
		close(d.changed)
	}
	d.roster, d.changed = r, nil
	return true
}

// saveRoster is replaced by a test.
var saveRoster = WriteFile

func (d *Dir) isNews(r roster.Roster) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return r.Version > d.roster.Version
}

// VerifyRoster returns ErrUnsigned unless this node's cluster signed the roster.
func (d *Dir) VerifyRoster(r roster.Roster) error { return VerifyRoster(d.Credentials, r) }

// OfferSoon is Offer for a caller that must not wait for the disk.
func (d *Dir) OfferSoon(r roster.Roster, log *slog.Logger) {
	go func() {
		if err := d.Offer(r); err != nil {
			log.Error(cannotSaveRoster, "error", err)
		}
	}()
}

const cannotSaveRoster = "cannot save the roster, and so will start with an old one: see to the node directory"

// OfferAhead is OfferSoon, but the roster counts before it is saved, and so even if the disk hangs.
// It is for hosts. What a member says of its roster, others take to be on its disk.
func (d *Dir) OfferAhead(r roster.Roster, log *slog.Logger) {
	go func() {
		err := d.check(r)
		if err == nil && d.take(r) {
			d.saving.Lock()
			defer d.saving.Unlock()
			newest, _ := d.Roster()
			err = saveRoster(filepath.Join(d.Path, RosterFile), EncodeRoster(newest))
		}
		if err != nil {
			log.Error(cannotSaveRoster, "error", err)
		}
	}()
}

// ReadRoster reads some node's RosterFile.
func ReadRoster(path string) (r roster.Roster, err error) {
	text, err := input.ReadFile(path)
	if err == nil {
		r, err = decodeRoster(text)
	}
	if err != nil {
		return r, fmt.Errorf("cannot use %s (%w): name the %s in a node's directory", path, err, RosterFile)
	}
	return r, nil
}

// EncodeRoster returns the contents of a RosterFile.
func EncodeRoster(r roster.Roster) []byte {
	text, _ := json.MarshalIndent(r, "", "  ") // it has only strings and numbers
	return append(text, '\n')
}

func decodeRoster(text []byte) (r roster.Roster, err error) {
	err = json.Unmarshal(text, &r)
	return r, errors.Join(err, r.Check())
}
