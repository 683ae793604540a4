package main

import (
	"encoding/binary"
	"net"
	"testing"
)

// Bug 1860. The host is always one probe behind, so each answer comes after the chase has ceased to wait for it.
func TestAChaseEndsOnALateAnswer(t *testing.T) {
	host, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer host.Close()
	go func() {
		var report []byte
		for request := make([]byte, 64); ; {
			_, asker, err := host.ReadFromUDP(request)
			if err != nil {
				return
			}
			host.WriteToUDP(report, asker)
			report = append([]byte("PRP1"), make([]byte, 32)...)
			copy(report[4:], request[4:12])
			report[13] = delivered
			binary.BigEndian.PutUint32(report[16:], 1)
		}
	}()

	rec := &Record{Nodes: []Node{{Role: "host", ID: 1}, {Role: "control"}, {Role: "reflector"}}}
	prober, err := newProber(&Lab{Nodes: []*LabNode{{Node: rec.Nodes[0], Probe: host.LocalAddr().String()}}})
	if err != nil {
		t.Fatal(err)
	}
	w := &Watch{Prober: prober}
	w.state.Store(firstState(rec))
	w.chase(0, Key{1, 1}, 0, 100*ms)
	if sent := len(prober.close()); sent < 2 || sent > 50 { // one that never ends sends 75
		t.Errorf("the chase sent %d probes", sent)
	}
}
