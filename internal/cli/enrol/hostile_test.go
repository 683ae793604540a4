package enrol_test

import (
	"crypto/tls"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/store/witness"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

func TestEscapeCodesDoNotReachTheOperator(t *testing.T) {
	s := newSite(t)
	s.found("")
	token := s.run("perch invite reflector")

	// In the roster, this address would be printed by every 'perch member list'.
	s.fails("perch join "+token+" --node-dir r --name reflector-1 --nat --address a\x1bc.example", "is not where other nodes can reach")

	// Anyone at a server's address can answer the first request of a join.
	s.stop("control-1")
	stranger := must(must(pki.NewAuthority()).Issue(pki.Identity{Role: pki.Control, Name: "control-1", ID: 1}))
	listener := must(tls.Listen("tcp", s.net+".1:7400", &tls.Config{Certificates: []tls.Certificate{*stranger.Certificate()}}))
	defer listener.Close()
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			defer conn.Close()
			conn.Read(make([]byte, 4096))
			io.WriteString(conn, "HTTP/1.1 200 \x1b[2Jall is well\r\nContent-Length: 0\r\n\r\n")
		}
	}()
	s.fails("perch join "+token+" --node-dir r --name reflector-1 --address IP.5", `200 \?\[2Jall is well`)
}

// forger is a witness that hands out one roster, whatever it is told.
type forger struct{ members roster.Roster }

func (f forger) Roster() (roster.Roster, <-chan struct{}) { return f.members, nil }
func (forger) Offer(roster.Roster) error                  { return nil }
func (forger) Note(guard.Mark, *bool) error               { return nil }

// A restore would sign whatever it was told into the next epoch's roster.
func TestARestoreBelievesNoForgedRoster(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.eventually("the reflector counts", func() bool { return !strings.Contains(s.read("control-1/roster.json"), `"state"`) })
	s.run("perch backup backup")
	s.stop("control-1")
	s.stop("reflector-1")

	stolen := must(node.Open(filepath.Join(s.dir, "reflector-1"), pki.Reflector))
	forged, _ := stolen.Roster()
	forged.Version = 62 << 32 // which would use up every epoch
	endpoint := must(session.Listen(stolen.Address, stolen.Credentials))
	defer endpoint.Close()
	go link.Serve(t.Context(), endpoint, forger{forged}, witness.Protocol, forger{})
	must(0, os.WriteFile(filepath.Join(s.dir, "forged.json"), node.EncodeRoster(forged), 0o600))

	const restore = "perch restore backup --node-dir control-2 --data-dir control-2-data --name control-2 --address IP.2"
	s.fails(restore, `not signed \(reflector-1\)`)
	s.fails(restore+" --forget reflector-1 --roster forged.json", "--roster is not signed")
	if advice := s.run(restore + " --forget reflector-1"); !strings.Contains(advice, "epoch 2") {
		t.Errorf("got: %s", advice)
	}
}
