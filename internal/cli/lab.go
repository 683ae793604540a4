package cli

import (
	"fmt"
	"io"

	"github.com/kestrel-mobile/perch/internal/lab"
)

// A LabSummary is a lab without its secrets and its thousands of nodes.
type LabSummary struct {
	Dir        string   `json:"dir"`
	API        []string `json:"api"`
	Controls   int      `json:"controls"`
	Reflectors int      `json:"reflectors"`
	Hosts      int      `json:"hosts"`
}

// SummarizeLab returns a lab in brief.
func SummarizeLab(l *lab.Lab) LabSummary {
	return LabSummary{l.Dir(), l.API, len(l.Controls()), len(l.Reflectors()), len(l.Hosts())}
}

// PrintLab announces a lab that has come up.
func PrintLab(w io.Writer, l LabSummary) {
	fmt.Fprintf(w, "the lab is up: %s, %s, %s\n",
		Count(l.Controls, "control server"), Count(l.Reflectors, "reflector"), Count(l.Hosts, "host"))
	fmt.Fprintf(w, "try: perch status --lab %s\n", l.Dir)
}

// PrintRoom lists a machine's limits.
func PrintRoom(w io.Writer, room lab.Room) {
	fmt.Fprintf(w, "this machine has room for %s\n", Count(room.Hosts, "host"))
	t := newColumns(w, "LIMIT", "HOSTS", "TO RAISE IT")
	defer t.Flush()
	for _, limit := range room.Limits {
		t.row(limit.Name, limit.Hosts, limit.Raise)
	}
}

// PrintShares lists what a plan puts on each machine.
func PrintShares(w io.Writer, shares []lab.Share) {
	t := newColumns(w, "MACHINE", "NODES")
	defer t.Flush()
	for _, share := range shares {
		t.row(share.Machine, share.Nodes)
	}
}
