package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// surveyLimit is how long a control server has to answer before it counts as silent.
const surveyLimit = 2 * time.Second

// Status is the cluster as its best informed control server sees it.
type Status struct {
	api.Status
	Controls int      `json:"controls"` // how many were asked
	Silent   []string `json:"silent"`   // the URLs of those that did not answer
	Adrift   []string `json:"adrift"`   // the names of those that answered, and follow no leader
	// Unheard are reflectors that the server does not hear. Only of a lab is it
	// known which there should be.
	Unheard []string `json:"unheard_reflectors"`
}

// Survey asks every control server for the status.
func (c *Cluster) Survey(ctx context.Context) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyLimit)
	defer cancel()
	answers, errs := make([]api.Status, len(c.servers)), make([]error, len(c.servers))
	var asking sync.WaitGroup
	for i := range c.servers {
		asking.Go(func() { answers[i], errs[i] = c.On(i).Status(ctx) })
	}
	asking.Wait()

	s := Status{Controls: len(c.servers), Silent: []string{}, Adrift: []string{}, Unheard: []string{}}
	for i, answer := range answers {
		if errs[i] != nil {
			s.Silent = append(s.Silent, c.servers[i])
			continue
		}
		if answer.Leader == "" {
			s.Adrift = append(s.Adrift, answer.Server)
		}
		if s.Server == "" || betterInformed(answer, s.Status) {
			s.Status = answer
		}
	}
	if len(s.Silent) == s.Controls {
		return s, errs[0]
	}
	if c.lab != nil {
		for _, reflector := range c.lab.Reflectors() {
			if !slices.Contains(s.Reflectors, reflector.Name) {
				s.Unheard = append(s.Unheard, reflector.Name)
			}
		}
	}
	return s, nil
}

func betterInformed(a, b api.Status) bool {
	if (a.Leader == "") != (b.Leader == "") {
		return a.Leader != ""
	}
	return a.Seq > b.Seq || a.Seq == b.Seq && a.Server == a.Leader
}

// Problem says the worst that is wrong, if anything is.
func (s Status) Problem() string {
	switch {
	case s.Leader == "":
		return "there is no leader, so writes are refused; bring back a majority of the control servers"
	case len(s.Reflectors) == 0:
		return "no reflector is heard, so changes reach no host; bring one back"
	case s.Hosts.Down > 0:
		return fmt.Sprintf("%s down; see 'perch host list --state down'", count(s.Hosts.Down, "host"))
	case len(s.Silent) > 0:
		return "no control server answers at " + strings.Join(s.Silent, ", ")
	case len(s.Adrift) > 0:
		return "the leader is not heard by " + strings.Join(s.Adrift, ", ")
	case len(s.Unheard) > 0:
		return s.Server + " does not hear " + strings.Join(s.Unheard, ", ")
	}
	return ""
}

// PrintStatus words a status.
func PrintStatus(w io.Writer, s Status) {
	t := newColumns(w, "leader", cmp.Or(s.Leader, "none"))
	defer t.Flush()
	t.row("control servers", fmt.Sprintf("%d of %d answer", s.Controls-len(s.Silent), s.Controls))
	t.row("reflectors", cmp.Or(strings.Join(s.Reflectors, ", "), "none"))
	t.row("hosts", fmt.Sprintf("%d up, %d down", s.Hosts.Up, s.Hosts.Down))
	t.row("tenants", s.Tenants)
	t.row("VMs", s.VMs)
	t.row("seq", fmt.Sprintf("%d saved, %d on every host that is up", s.Seq, s.ConvergedSeq))
}
