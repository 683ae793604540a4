package wire

import (
	"bytes"
	"errors"
	"hash/crc32"
	"reflect"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The sum is the one in the first release's own test. If it differs, a new field lacks its c.since.
func TestLevel10HasTheBytesOfTheFirstRelease(t *testing.T) {
	sum := crc32.NewIEEE()
	for _, m := range samples() {
		frame := EncodeAt(m, level.L10)
		if lowered := Downgrade(Encode(m), level.L10); !bytes.Equal(lowered, frame) {
			t.Errorf("a %T is %x at level 10, but %x once downgraded", m, frame, lowered)
		}
		sum.Write(frame)
	}
	if got := sum.Sum32(); got != 0x6db497a3 {
		t.Errorf("the samples' sum at level 10 is %08x, so the first release would misread one. Change no old value of a sample", got)
	}
}

func TestOnlyLevel12CarriesAnAnchor(t *testing.T) {
	bare := route.Checkpoint{Seq: 1, Proof: 2}
	anchored := bare
	anchored.Anchor = route.Anchor{Sum: 3, Proof: 4}
	carriers := func(c route.Checkpoint) []Message {
		return []Message{&Open{Holds: c}, &Checkpoint{Checkpoint: c}, &Claim{c}}
	}
	for at, want := range map[level.Level]route.Checkpoint{level.L11: bare, level.L12: anchored} {
		for i, m := range carriers(anchored) {
			got, err := new(Decoder).Decode(EncodeAt(m, at))
			if err != nil || !reflect.DeepEqual(got, carriers(want)[i]) {
				t.Errorf("at level %d, %+v arrives as %+v: %v", at, m, got, err)
			}
		}
	}
}

// The sum comes from the code of 87a1b11d. If it differs, a new field lacks its c.since.
func TestLevel11HasTheBytesOfThePreviousRelease(t *testing.T) {
	sum := crc32.NewIEEE()
	for _, m := range samples() {
		frame := EncodeAt(m, level.L11)
		if lowered := Downgrade(Encode(m), level.L11); !bytes.Equal(lowered, frame) {
			t.Errorf("a %T is %x at level 11, but %x once downgraded", m, frame, lowered)
		}
		sum.Write(frame)
	}
	if got := sum.Sum32(); got != 0x1da188b9 {
		t.Errorf("the samples' sum at level 11 is %08x, so the previous release would misread one. Change no old value of a sample", got)
	}
	names := map[string]string{HostProtocol: "perch-host/12", PeerProtocol: "perch-peer/8", ControlProtocol: "perch-control/10", EdgeProtocol: "perch-edge/1"}
	for protocol, previous := range names {
		if Versions(protocol)[0] != previous || ProtocolLevel(previous) != level.L11 || ProtocolLevel(protocol) != level.Highest {
			t.Errorf("%s is offered as %q, and only %s may stand for these bytes", protocol, Versions(protocol), previous)
		}
	}
}

func TestAFrameOfAnUnknownLevelIsMalformed(t *testing.T) {
	for _, l := range []level.Level{0, baseLevel, level.Highest + 1} {
		frame := []byte{byte(kindBarrier) | levelFlag, 0, 0, 0, 2, byte(l), 1}
		if _, err := new(Decoder).Decode(frame); !errors.Is(err, ErrMalformed) {
			t.Errorf("level %d: %v", l, err)
		}
	}
}

func TestOnlyANewFieldThatIsSetRaisesAFramesLevel(t *testing.T) {
	plain := Encode(&Open{Cursor: 7})
	if FrameLevel(plain) != level.L10 || &Downgrade(plain, level.L10)[0] != &plain[0] {
		t.Errorf("a frame without new fields is %x, or was copied", plain)
	}
	named := Encode(&Open{Cursor: 7, Release: Release{Highest: level.L11}})
	if FrameLevel(named) != level.L11 || !Holds[*Open](named) || !bytes.Equal(Downgrade(named, level.L10), plain) {
		t.Errorf("a frame with a new field is %x, and %x once downgraded", named, Downgrade(named, level.L10))
	}
}

func TestADetourIsDowngradedWithItsFrame(t *testing.T) {
	carrying := func(m Message) []byte { return Encode(&Detour{Peer: 1, Frame: Encode(m)}) }
	got := Downgrade(carrying(&Open{Cursor: 7, Release: Release{Highest: level.L11}}), level.L10)
	if want := carrying(&Open{Cursor: 7}); !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
	if got := Downgrade(carrying(&ClusterLevel{Level: level.L11}), level.L10); got != nil {
		t.Errorf("a message of level 11 was passed on as %x", got)
	}
}

// BenchmarkFirstReport is a reflector's first Report of 40,000 hosts, which is the only one that names all their releases.
func BenchmarkFirstReport(b *testing.B) {
	plain, all := new(Report), HostsOfRelease{Release: OwnRelease("v0.0.0-20270108093900-a291ef012345")}
	for id := route.HostID(1); id <= 40_000; id++ {
		plain.Hosts = append(plain.Hosts, HostReport{Host: id, Cursor: 1 << 30, Settled: 1 << 30, Routes: 1 << 20, Believed: 100})
		all.Hosts = append(all.Hosts, id)
	}
	named := &Report{Hosts: plain.Hosts, Releases: []HostsOfRelease{all}}
	frame := Encode(named)
	for name, encode := range map[string]func() []byte{
		"without releases": func() []byte { return Encode(plain) },
		"with releases":    func() []byte { return Encode(named) },
		"downgraded":       func() []byte { return Downgrade(frame, level.L10) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				encode()
			}
			b.ReportMetric(float64(len(encode())), "bytes")
		})
	}
}
