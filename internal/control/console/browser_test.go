package console

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// One operator's night, in one tab. Each stage begins where the last one ended.
func TestInABrowser(t *testing.T) {
	b := newTab(t, lab.Options{Hosts: 9})
	client, err := b.Client()
	b.must(client, err)
	defer client.Close()
	b.must(client.PutTenant(t.Context(), "blue", "10.0.0.0/16"))
	b.must(client.Start(t.Context(), "blue", "web", "host-1"))
	b.must(client.Converged().Move(t.Context(), "blue", "web", "host-7"))

	b.signIn(client)
	b.lookAround()
	b.searchAndTrace()
	b.loseAHost()
	b.routeAPrefix(client)
	b.drainAHost(client)
	b.goStale()
}

func TestPodsInABrowser(t *testing.T) {
	b := newTab(t, lab.Options{Hosts: 9, Pods: 3})
	b.do(chromedp.Navigate(b.API[0] + "/#token=" + b.Token))
	b.sees("#pods", `^Pods 9 of 9 edges up( \S+ 3 hosts){3}$`)
	b.click("#map canvas")
	b.sees("#host", `Pod \S+ Feed reflector-\d through edge-\d`)

	b.fault(lab.Kill, "edge-1..edge-4")
	b.sees("#pods", `5 of 9 edges up .* edge-1 down edge-2 down edge-3 down 3 on fallback .* edge-4 down`)
	b.sees("#problems", "4 edges .* have no trunk")
	b.sees("#legend", "^9 current")
	b.sees("#verdict", "^Degraded")
	b.picture("pods")
	b.noErrors()
}

func (b *tab) signIn(client *api.Client) {
	b.do(chromedp.Navigate(b.API[0]))
	b.sees("#sign-in", "API token")
	b.press("wrong" + kb.Enter)
	b.sees("#sign-in-problem", "wrong, expired or revoked")
	b.picture("sign-in")

	_, tenant, err := client.CreateToken(b.ctx, "blue", api.Grant{Role: api.OneTenant, Tenant: "blue"})
	b.must(tenant, err)
	b.press(tenant + kb.Enter)
	b.sees("#sign-in-problem", "may not see the fleet")

	b.press(b.Token + kb.Enter)
	b.sees("#verdict", "^Healthy")
	b.do(chromedp.Reload())
	b.sees("#verdict", "^Healthy")
	b.click("#sign-out")
	b.sees("#sign-in", "API token")
	if kept := run(b, chromedp.Evaluate[string](`JSON.stringify([sessionStorage, localStorage, document.cookie])`)); strings.Contains(kept, b.Token) {
		b.Error("the token outlived signing out")
	}

	// All the rest needs only a reader's token.
	_, reader, err := client.CreateToken(b.ctx, "wall", api.Grant{Role: api.Reader})
	b.must(reader, err)
	b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(b.API[0]+"/#token="+reader))
	b.sees("#verdict", "^Healthy")
	if url := run(b, chromedp.Location()); url != b.API[0]+"/" {
		b.Errorf("the address bar shows %s", url)
	}
	b.noErrors("401", "403")
}

func (b *tab) lookAround() {
	b.sees("#legend", "^9 current 0 behind 0 differs 0 down")
	b.sees("#servers", "control-1 .* control-3 .* reflector-1 current .* reflector-3 current")
	b.sees("#servers", "leader")
	b.sees("#rate .reading", "peak [1-9]")
	b.sees("#last-host .reading", `p50 [\d.]+ m?s`)

	b.click("#map canvas") // in its middle
	b.sees("#tip", `host-\d current`)
	b.sees("#host", `^host-\d State current .* Feed reflector-\d`)
	b.press(kb.End + kb.ArrowLeft + kb.ArrowLeft + kb.Enter)
	b.sees("#host", `^host-7 .* VMs 1 `)
	b.noErrors()
}

func (b *tab) searchAndTrace() {
	b.press("/<b>")
	b.sees("#found", "Nothing matches")
	b.press(strings.Repeat(kb.Backspace, 3) + "blu")
	b.sees("#found", "^Tenants blue 10.0.0.0/16$")
	b.press(kb.Enter)
	b.sees("#found", "VMs blue/web 10.0.0.1 on host-7")
	b.picture("search")
	b.press(kb.ArrowDown + kb.Enter)
	b.sees("#traced", `^Reachable: blue/web \(10.0.0.1\) .* Intent host-7 exception .*( reflector-\d host-7 exception .* agrees){3} .* Probe host-7 .* delivered .* move to host-7`)
	b.picture("trace")
	b.noErrors()
}

func (b *tab) loseAHost() {
	b.fault(lab.Kill, "host-7")
	b.sees("#legend", "^8 current 0 behind 0 differs 1 down")
	b.sees("#verdict", "^Degraded")
	b.sees("#problems", "host-7")
	b.do(chromedp.Focus(chromedp.CSS("#map canvas")))
	b.press(kb.Home + "n")
	b.sees("#tip", "host-7 down")
	if !run(b, chromedp.Evaluate[bool](paintedAsDown)) {
		b.Error("the map does not show host-7 in the colour of a host that is down")
	}
	b.click("#trace button")
	b.sees("#traced", "^Unreachable")
	b.click("#theme")
	b.picture("host-down")

	b.fault(lab.Restart, "host-7")
	b.sees("#legend", "^9 current")
	b.sees("#verdict", "^Healthy")
	b.noErrors("503") // the selected host was asked for its details as it died
}

func (b *tab) routeAPrefix(client *api.Client) {
	client = client.Converged()
	_, err := client.Atomic(b.ctx, []api.Op{
		{Verb: api.Start, Tenant: "blue", VM: "spare", Host: "host-2"},
		{Verb: api.Park, Tenant: "blue", VM: "spare"},
		{Verb: api.PutPrefix, Tenant: "blue", Name: "pool", CIDR: "100.64.0.0/16", Via: api.ListOf("web", "spare")},
		{Verb: api.PutPrefix, Tenant: "blue", Name: "inner", CIDR: "100.64.0.0/24"}, // bug 1262
	})
	if err != nil {
		b.Fatal(err)
	}
	b.sees("#figures", `VMs 1 \+ 1 parked Prefixes 2 `)
	b.press("/spare")
	b.sees("#found", `VMs blue/spare \S+ parked Prefixes blue/pool 100.64.0.0/16 via web, spare`)
	b.press(kb.ArrowDown + kb.Enter)
	b.sees("#traced", `^Reachable: 100.64.1.0 of blue .* Prefix pool 100.64.0.0/16 web: 48 slots, on host-7 spare: parked .*flow via web`)
	b.noErrors()
}

func (b *tab) drainAHost(client *api.Client) {
	b.must(client.Drain(b.ctx, "host-9"))
	b.fault(lab.Kill, "host-9")
	b.sees("#legend", "^8 current .* 0 down .* 1 drained")
	b.sees("#verdict", "^Healthy")
	b.fault(lab.Restart, "host-9")
	b.must(client.Undrain(b.ctx, "host-9"))
	b.sees("#legend", "^9 current")
	b.noErrors()
}

// paintedAsDown compares a pixel of the cell that is pointed at with the legend's mark.
const paintedAsDown = `{
	const canvas = document.querySelector('#map canvas');
	const [map, cell] = [canvas, document.querySelector('#pointed')].map((e) => e.getBoundingClientRect());
	const [r, g, b] = canvas.getContext('2d').getImageData(cell.left - map.left + 3, cell.top - map.top + cell.height / 2, 1, 1).data;
	getComputedStyle(document.querySelector('#legend [data-tone=bad]')).backgroundColor === 'rgb(' + [r, g, b].join(', ') + ')';
}`

func (b *tab) goStale() {
	live := func() {
		b.Helper()
		b.sees("#freshness", "live$")
		b.sees("#stale", "not shown")
	}
	b.fault(lab.Pause, "control-1")
	b.sees("#stale", "^Stale. The control server does not answer")
	b.sees("#verdict", "^Unknown")
	b.picture("frozen")
	b.fault(lab.Resume, "control-1")
	live()

	b.fault(lab.Kill, "control-2", "control-3")
	b.sees("#stale", "^Stale. control-1 has no majority")
	b.sees("#verdict", "^Failing")
	b.picture("no-majority")
	b.fault(lab.Restart, "control-2", "control-3")
	live()

	b.fault(lab.Kill, "control-1")
	b.sees("#stale", "does not answer")
	b.fault(lab.Restart, "control-1")
	live()

	b.fault(lab.Kill, "control-1")
	b.sees("#stale", "does not answer.* Try control-2")
	b.click("#elsewhere button")
	b.sees("#freshness", "^control-2 · live$")
	b.sees("#servers", "control-1 down")
	b.noErrors("net::ERR_", "503")
}
