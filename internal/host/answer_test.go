package host

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/internal/host/dataplane"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Bug 223.
func TestAHostsTableHasItsVacancies(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	a := readyAgent(t, authority, pki.Host, 1)
	a.plane = noDrops{}
	var vacant route.Vacancies
	vacant.Add(route.KeyOf(1, 2))
	snapshot := &wire.Update{
		To: 9, Snapshot: true, Vacant: vacant.Pages(),
		Objects: route.ObjectsOf([]route.Tenant{{ID: 1, Seq: 2, CIDR: netip.MustParsePrefix("10.0.0.0/16"), ShareBits: 12}}, []route.Host{{ID: 1, Seq: 1, Addr: tunnelOf(1)}}),
	}
	a.speaker.Connect(1, nowhere{}, 0)
	for _, m := range []wire.Message{&wire.Assign{Greeting: true, Whole: true}, snapshot} {
		if err := a.speaker.Receive(1, m, 0); err != nil {
			t.Fatal(err)
		}
	}
	if got := a.answer(&wire.Query{About: wire.AboutRoutes}).Vacant; !slices.Equal(got, vacant.Pages()) {
		t.Errorf("the table has %d pages of vacancies, want 1", len(got))
	}
	if got := a.answer(&wire.Query{About: wire.AboutSummary}).Vacant; len(got) != 0 {
		t.Error("a summary has the vacancies, and may grow too large for a reflector")
	}
}

// Bug 372. A reflector hangs up on a host whose answer has too many pages, or too many bytes.
func TestAHostSendsNoAnswerThatAReflectorRefuses(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		pages   int
		word    uint64
		leftOut bool
	}{{1 << 16, 1, false}, {1<<16 + 1, 1, true}, {60_000, 1 << 63, true}} {
		a := readyAgent(t, authority, pki.Host, 1)
		a.plane = noDrops{}
		snapshot := &wire.Update{To: 99, Snapshot: true, Objects: route.ObjectsOf(nil, []route.Host{{ID: 1, Seq: 1, Addr: tunnelOf(1)}})}
		for id := range route.TenantID(17) {
			snapshot.Objects = append(snapshot.Objects, route.Tenant{ID: id + 1, Seq: 2, CIDR: netip.MustParsePrefix("10.0.0.0/8"), ShareBits: 12}.Object())
		}
		snapshot.Vacant = make([]route.VacancyPage, c.pages)
		for i := range snapshot.Vacant {
			page := &snapshot.Vacant[i]
			page.Number = uint64(1<<12 + i)
			for j := range page.Bits {
				page.Bits[j] = c.word
			}
		}
		a.speaker.Connect(1, nowhere{}, 0)
		for _, m := range []wire.Message{&wire.Assign{Greeting: true, Whole: true}, snapshot} {
			if err := a.speaker.Receive(1, m, 0); err != nil {
				t.Fatal(err)
			}
		}
		frame := wire.Encode(a.answer(&wire.Query{About: wire.AboutRoutes}))
		m, err := new(wire.Decoder).Decode(frame)
		if err != nil || len(frame) > wire.LargestAnswer {
			t.Errorf("%+v: the answer has %d bytes, and decodes with: %v", c, len(frame), err)
		} else if got := m.(*wire.Answer); got.TableLeftOut() != c.leftOut || !c.leftOut && len(got.Vacant) != c.pages {
			t.Errorf("%+v: the answer has %d pages, and leaves the table out: %v", c, len(got.Vacant), got.TableLeftOut())
		}
	}
}

type noDrops struct{ dataplane.Plane }

func (noDrops) Dropped() (malformed, foreign uint64) { return 0, 0 }
