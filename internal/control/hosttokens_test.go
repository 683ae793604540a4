package control

import (
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/httpapi"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

var firstHost = api.Grant{Role: api.OneHost, Node: "host-1"}

func TestAHostsTokenKeepsToItsEndpoints(t *testing.T) {
	open := []string{"GET /v1/version", "GET /v1/tenants/{tenant}/vms/{vm}", "GET /v1/tenants/{tenant}/vms/{vm}/placement",
		"POST /v1/tenants/{tenant}/vms", "POST /v1/tenants/{tenant}/vms/{vm}/move", "POST /v1/tenants/{tenant}/vms/{vm}/park", "POST /v1/batch"}
	r := newRig(t, 0).atLevel11()
	secret := r.grant("libvirt", firstHost)
	for pattern, who := range r.web.Audiences() {
		if who == httpapi.Anyone || who == httpapi.Bearers || slices.Contains(open, pattern) {
			continue
		}
		if w := r.send(triesFor(pattern)[0], "blue", secret); w.Code != 403 {
			t.Errorf("%s got %d %s", pattern, w.Code, w.Body)
		}
	}
}

func TestAHostsTokenActsOnlyForItsHost(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		op   string
		want string
	}{
		{`"op":"move","vm":"db","host":"host-1"`, `"status":200`},
		{`"op":"start","vm":"new","host":"host-1"`, `"status":200`},
		{`"op":"park","vm":"web"`, `"status":200`},
		{`"op":"move","vm":"web","host":"host-2"`, `"status":403`},
		{`"op":"start","vm":"new","host":"host-2"`, `"status":403`},
		{`"op":"park","vm":"db"`, `"status":403`},
		{`"op":"stop","vm":"web"`, `"status":403`},
		{`"op":"delete_prefix","name":"pool"`, `"status":403`},
	} {
		r, _ := blueWorld(t, false)
		must(r.client.Do(t.Context(), api.Op{Verb: api.Start, Tenant: "blue", VM: "db", Host: "host-2", Key: "shared"})) // the key that send uses
		w := r.send(try{"POST /v1/batch", `{"ops":[{"tenant":"T",` + c.op + `}]}`}, "blue", r.grant("libvirt", firstHost))
		if !strings.Contains(w.Body.String(), c.want) {
			t.Errorf("%s got %d %s", c.op, w.Code, w.Body)
		}
	}
}

func TestAHostsTokenNeedsItsHostAndLevel11(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	if _, _, err := r.client.CreateToken(t.Context(), "early", firstHost); api.CodeOf(err) != api.CodeUpgradeUnfinished {
		t.Errorf("before the upgrade was finished: %v", err)
	}
	r.atLevel11()
	if _, _, err := r.client.CreateToken(t.Context(), "stray", api.Grant{Role: api.OneHost, Node: "host-9"}); api.CodeOf(err) != api.CodeNoHost {
		t.Errorf("for no host: %v", err)
	}
	secret := r.grant("libvirt", firstHost)
	must(r.client.DeleteHost(t.Context(), "host-1"))
	if w := r.send(try{"GET /v1/tenants/T/vms/web", ""}, "blue", secret); w.Code != 401 {
		t.Errorf("once its host was removed: %d %s", w.Code, w.Body)
	}
}

// ticketWorld returns a rig at level 12, in which blue/web is on host-1 and blue/db on host-2, and a way to call it with host-1's token.
func ticketWorld(t *testing.T) (r *rig, asHost func(line, body string, tickets ...string) *httptest.ResponseRecorder) {
	r, _ = blueWorld(t, false)
	must(r.log.Propose(r.Context(), intent.Command{At: time.Now(), Raise: level.L12}.Encode()))
	must(r.client.Start(t.Context(), "blue", "db", "host-2"))
	secret := r.grant("libvirt", firstHost)
	return r, func(line, body string, tickets ...string) *httptest.ResponseRecorder {
		return r.curl(line, body, "Authorization: Bearer "+secret, api.TicketsHeader+": "+strings.Join(tickets, ", "))
	}
}

// Bugs 1188, 1189 and 1190.
func TestAHostsTokenReachesOnlyTheVMsThatAreMeantForItsHost(t *testing.T) {
	t.Parallel()
	r, asHost := ticketWorld(t)
	const vms, toHost = " /v1/tenants/blue/vms", `{"host":"host-1"}`
	expect := func(status int, line, body string, tickets ...string) string {
		t.Helper()
		w := asHost(line, body, tickets...)
		if w.Code != status {
			t.Errorf("%s %s got %d %s", line, body, w.Code, w.Body)
		}
		return w.Body.String()
	}
	web, db := must(r.client.Placement(t.Context(), "blue", "web")), must(r.client.Placement(t.Context(), "blue", "db"))
	forged := db.Ticket[:40] + web.Ticket[40:]
	keptOut := func(tickets ...string) {
		t.Helper()
		expect(403, "GET"+vms+"/db", "", tickets...)
		expect(403, "POST"+vms+"/db/move", toHost, tickets...)
		expect(403, "POST"+vms+"/db/park", "", tickets...)
	}
	keptOut()
	keptOut(web.Ticket, forged, "nonsense")
	must(r.client.Park(t.Context(), "blue", "db"))
	keptOut()
	expect(403, "POST"+vms, `{"name":"new","host":"host-1"}`, db.Ticket)
	if said := expect(403, "POST"+vms, `{"name":"new","host":"host-1","port":"`+db.VM.Port+`"}`); strings.Contains(said, "tenant blue") {
		t.Errorf("a start that names a port got %s", said)
	}
	for _, path := range []string{"", "/placement"} {
		exists := expect(403, "GET"+vms+"/db"+path, "")
		if lacking := expect(403, "GET /v1/tenants/grey/vms/xy"+path, ""); strings.ReplaceAll(lacking, "grey/xy", "blue/db") != exists {
			t.Errorf("the token can tell what exists:\n%s%s", exists, lacking)
		}
	}

	// Its own VM needs no ticket, even once it is parked.
	if said := expect(200, "GET"+vms+"/web/placement", ""); strings.Contains(said, "ticket") {
		t.Errorf("the token was given a ticket: %s", said)
	}
	expect(200, "POST"+vms+"/web/park", "")
	expect(200, "POST"+vms+"/web/move", toHost)

	expect(200, "POST"+vms+"/db/move", toHost, web.Ticket, db.Ticket)
	must(r.client.Stop(t.Context(), "blue", "db"))
	again := `{"name":"db","host":"host-1","port":"` + db.VM.Port + `","address":"%v"}`
	expect(403, "POST"+vms, fmt.Sprintf(again, "10.0.99.1"), db.Ticket)
	expect(200, "POST"+vms, fmt.Sprintf(again, db.VM.Address), db.Ticket)

	// A ticket is not for the next VM of that name.
	must(r.client.Stop(t.Context(), "blue", "db"))
	must(r.client.Start(t.Context(), "blue", "db", "host-2"))
	keptOut(db.Ticket)
	expect(409, "POST"+vms, fmt.Sprintf(again, db.VM.Address), db.Ticket)
	if said := expect(200, "GET"+vms+"/db/placement", "", db.Ticket); strings.Contains(said, "host-2") {
		t.Errorf("an old ticket shows %s", said)
	}
}

// Bug 1186.
func TestOnlyAHostsOwnWordPassesADrain(t *testing.T) {
	t.Parallel()
	r, asHost := ticketWorld(t)
	must(r.client.Drain(t.Context(), "host-1"))
	db := must(r.client.Placement(t.Context(), "blue", "db"))
	if _, err := r.client.WithTickets(db.Ticket).Move(t.Context(), "blue", "db", "host-1"); api.CodeOf(err) != api.CodeHostDrained {
		t.Errorf("an admin's move got %v", err)
	}
	for vm, tickets := range map[string][]string{"web": nil, "db": {db.Ticket}} {
		if w := asHost("POST /v1/tenants/blue/vms/"+vm+"/move", `{"host":"host-1"}`, tickets...); w.Code != 200 {
			t.Errorf("the host's move of %s got %d %s", vm, w.Code, w.Body)
		}
	}
}

// Bug 1194.
func TestAHostsMoveCountsFromItsGuestsArrival(t *testing.T) {
	t.Parallel()
	r, _ := ticketWorld(t)
	secret := r.grant("late", firstHost)
	for text, status := range map[string]int{"3600000": 200, "-1": 400} {
		if w := r.curl("POST /v1/tenants/blue/vms/web/move", `{"host":"host-1"}`, "Authorization: Bearer "+secret, api.HeldUpHeader+": "+text); w.Code != status {
			t.Errorf("%s got %d %s", text, w.Code, w.Body)
		}
	}
	if p := must(r.client.Placement(t.Context(), "blue", "web")); !p.ByHost || p.AgeMillis == nil || *p.AgeMillis < 3_600_000 {
		t.Errorf("got %+v", p)
	}
}

// Bug 1829.
func TestAHostsStartCountsFromItsGuestsArrival(t *testing.T) {
	t.Parallel()
	r, _ := ticketWorld(t)
	db := must(r.client.Placement(t.Context(), "blue", "db"))
	must(r.client.Do(t.Context(), api.Op{Verb: api.Stop, Tenant: "blue", VM: "db"}))
	w := r.curl("POST /v1/tenants/blue/vms", fmt.Sprintf(`{"name":"db","host":"host-1","port":%q}`, db.VM.Port),
		"Authorization: Bearer "+r.grant("late", firstHost), api.TicketsHeader+": "+db.Ticket, api.HeldUpHeader+": 3600000")
	if p := must(r.client.Placement(t.Context(), "blue", "db")); p.AgeMillis == nil || *p.AgeMillis < 3_000_000 {
		t.Errorf("the start got %d %s, and left %+v", w.Code, w.Body, p)
	}
}

// Bug 1191.
func TestAHostsTokenReadsTheVersion(t *testing.T) {
	t.Parallel()
	_, asHost := ticketWorld(t)
	if w := asHost("GET /v1/version", ""); w.Code != 200 {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}
