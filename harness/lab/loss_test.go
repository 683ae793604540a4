package lab

import (
	"net"
	"testing"
)

// sendTCP sends packets that have TCP's protocol number, and a header too short to get an answer.
func sendTCP(t *testing.T, from, to string, packets int) {
	t.Helper()
	socket, err := net.ListenIP("ip4:tcp", &net.IPAddr{IP: net.ParseIP(from)})
	must(t, err)
	defer socket.Close()
	for range packets {
		_, err := socket.WriteToIP(make([]byte, 8), &net.IPAddr{IP: net.ParseIP(to)})
		must(t, err)
	}
}

func TestLossDropsItsShareOfTCPOnEveryPathOfItsOwnLab(t *testing.T) {
	l := testLab(t, 2, plannedOnly)
	const client = "127.0.0.1"
	const stranger = "127.255.255.1"
	host := l.Node("host-1").IP
	reflector := l.Node("reflector-1").IP
	for _, path := range []struct {
		from, to    string
		least, most uint64 // of 10,000 packets; 300 is 7.5 standard deviations
	}{
		{host, reflector, 1700, 2300},
		{client, reflector, 1700, 2300},
		{reflector, client, 1700, 2300},
		{client, stranger, 0, 0},
	} {
		apply(t, l, Fault{Op: Loss, Percent: 20})
		sendTCP(t, path.from, path.to, 10_000)
		lost, err := l.PacketsLost()
		must(t, err)
		if lost < path.least || lost > path.most {
			t.Errorf("from %s to %s, %d were lost; want %d to %d", path.from, path.to, lost, path.least, path.most)
		}
	}

	apply(t, l, Fault{Op: Loss, Percent: 99})
	if got := dropped(t, l, "host-1", "reflector-1"); got != "" {
		t.Errorf("UDP was lost: %s", got)
	}
	apply(t, l, Fault{Op: Heal})
	sendTCP(t, host, reflector, 100)
	if lost, _ := l.PacketsLost(); lost > 0 { // the chain is gone, which may be an error
		t.Errorf("after a heal, %d were lost", lost)
	}
}
