package route

import "testing"

func TestPortNames(t *testing.T) {
	for _, c := range []struct {
		port      Port
		name, mac string
	}{
		{1, "perch-000000001", "02:00:00:00:00:01"},
		{120_000, "perch-000003l60", "02:00:00:01:d4:c0"},
		{Port(MaxSeq), "perch-fvvvvvvvv", "f2:ff:ff:ff:ff:ff"},
	} {
		back, ok := PortNamed(c.name)
		if c.port.Name() != c.name || c.port.MAC().String() != c.mac || back != c.port || !ok {
			t.Errorf("port %d is %s with %s, and %s is port %d; want %s", c.port, c.port.Name(), c.port.MAC(), c.name, back, c.mac)
		}
	}
	for _, name := range []string{"", "perch0", "perch-1", "000000001", "perch-000000000", "perch-g00000000", "perch-00000000A", "perch-+00000001"} {
		if port, ok := PortNamed(name); ok {
			t.Errorf("%q is taken for port %d", name, port)
		}
	}
}

func TestAMaskGivesEachPortItsOwnName(t *testing.T) {
	mask := NewPortMask(1<<64 - 3)
	for _, p := range []Port{1, 2, Port(mask) - 1, Port(mask), Port(MaxSeq)} {
		if named, ok := PortNamed(mask.Flip(p).Name()); !ok || mask.Flip(named) != p {
			t.Errorf("port %d is masked as %v, which is taken for %d", p, mask.Flip(p), mask.Flip(named))
		}
	}
}
