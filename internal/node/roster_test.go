package node

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// Every ping and every write reads the roster, and pings offer the one that is known.
func TestNobodyWaitsWhileARosterIsSaved(t *testing.T) {
	authority, _ := pki.NewAuthority()
	creds, _ := authority.Issue(pki.Identity{Role: pki.Control, Name: "control-1", ID: 1})
	version := func(v uint64) roster.Roster {
		return SignRoster(authority, roster.Roster{Version: v, Controls: roster.Members{{Name: "control-1", ID: 1, Addr: "192.0.2.1:7401"}}})
	}
	d := &Dir{Path: t.TempDir(), Credentials: creds}
	if err := d.Offer(version(1)); err != nil {
		t.Fatal(err)
	}
	defer func() { saveRoster = WriteFile }()
	saveRoster = func(string, []byte) error {
		read := make(chan uint64, 1)
		go func() {
			_ = d.Offer(version(1))
			r, _ := d.Roster()
			read <- r.Version
		}()
		select {
		case v := <-read:
			if v != 1 {
				t.Errorf("version %d counts before the disk has answered", v)
			}
		case <-time.After(10 * time.Second):
			t.Error("the roster cannot be read until the disk has answered")
		}
		return nil
	}
	err := d.Offer(version(2))
	if r, _ := d.Roster(); err != nil || r.Version != 2 {
		t.Errorf("it has version %d: %v", r.Version, err)
	}
}

// Bug 362.
func TestAHostsRosterCountsWhileItsDiskHangs(t *testing.T) {
	authority, _ := pki.NewAuthority()
	creds, _ := authority.Issue(pki.Identity{Role: pki.Host, Name: "host-1", ID: 1})
	d := &Dir{Path: t.TempDir(), Credentials: creds}
	saved := make(chan []byte)
	defer func() { saveRoster = WriteFile }()
	saveRoster = func(_ string, text []byte) error { saved <- text; return nil }
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var offered roster.Roster
	for _, version := range []uint64{1, 2} {
		offered = SignRoster(authority, roster.Roster{Version: version, Controls: roster.Members{{Name: "control-1", ID: 1, Addr: "192.0.2.1:7401"}}})
		d.OfferAhead(offered, slog.New(slog.DiscardHandler))
		if !roster.Await(ctx, d, func(r roster.Roster) bool { return r.Version == version }) {
			t.Errorf("version %d does not count until the disk has answered", version)
		}
	}
	if _, last := <-saved, <-saved; !bytes.Equal(last, EncodeRoster(offered)) {
		t.Errorf("the disk is left with %s", last)
	}
}
