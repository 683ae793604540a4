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
