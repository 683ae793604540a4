package reflector

import (
	"encoding/binary"
	"testing"

	"github.com/kestrel-mobile/perch/internal/wire"
)

type discardingLink struct{ wire.Link }

func (discardingLink) Queue([]byte) {}

func TestOnlyAQueryForATableAllowsALargeAnswer(t *testing.T) {
	large := wire.Encode(&wire.Answer{})[:wire.HeaderSize]
	binary.BigEndian.PutUint32(large[1:], 30<<20)
	m := &meter{Link: discardingLink{}, allowance: new(allowance)}

	m.Queue(wire.Encode(&wire.Query{About: wire.AboutSummary}))
	if m.screen(large) == nil {
		t.Error("a summary of 30 MB was let in")
	}
	m.Queue(wire.Encode(&wire.Query{About: wire.AboutRoutes}))
	if err := m.screen(large); err != nil {
		t.Errorf("a table that was asked for: %v", err)
	}
	if m.screen(large) == nil {
		t.Error("one query let two tables in")
	}
}
