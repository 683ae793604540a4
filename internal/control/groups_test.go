package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
)

func TestRulesAsPeopleWriteThem(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0).atLevel11()
	put := func(fields string) (int, string) {
		w := r.curl("PUT /v1/tenants/blue/groups/web", `{"rules": [{"direction": "out"}, {"direction": "in", `+fields+`}]}`)
		return w.Code, w.Body.String()
	}
	for given, spelled := range map[string]string{
		`"protocol": "TCP", "ports": 443`:                  `,"protocol":"tcp","ports":"443"`,
		`"protocol": 17, "ports": "53"`:                    `,"protocol":"udp","ports":"53"`,
		`"protocol": "132", "ports": "1000 - 2000, 38412"`: `,"protocol":"sctp","ports":"1000-2000,38412"`,
		`"ports": [80, "443", "8000:8080"]`:                `,"ports":"80,443,8000-8080"`,
		`"ports": {"from": 0, "to": 65535}`:                `,"ports":"0-65535"`,
		`"ports": [{"min": 22, "max": 22}]`:                `,"ports":"22"`,
		`"protocol": -1, "ports": "any"`:                   ``,
		`"cidr": null, "group": "web"`:                     `,"group":"web"`,
		`"protocol": "ipv6-icmp", "cidr": "FD00:0::/8"`:    `,"protocol":"icmpv6","cidr":"fd00::/8"`,
		`"protocol": 253, "cidr": "10.0.0.7"`:              `,"protocol":"253","cidr":"10.0.0.7/32"`,
	} {
		if status, answer := put(given); status != 200 || !strings.Contains(answer, `{"direction":"in"`+spelled+`}]`) {
			t.Errorf("%s got %d %s", given, status, answer)
		}
	}
	saved := must(r.client.Group(t.Context(), "blue", "web"))
	for given, cause := range map[string]string{
		`"port": 22`:                           "port",
		`"ports": []`:                          "ports is empty",
		`"ports": [""]`:                        "ports is empty",
		`"cidr": ""`:                           "cidr is empty",
		`"cidr": null`:                         "cidr is null",
		`"cidr": null, "group": null`:          "cidr is null",
		`"protocol": null`:                     "protocol is null",
		`"protocol": "tcp", "ports": null`:     "ports is null",
		`"protocol": "tcp", "ports": -1`:       "not a port",
		`"ports": 0`:                           "not a port",
		`"ports": 65536`:                       "not a port",
		`"ports": 22.5`:                        "not a port",
		`"ports": "22,"`:                       "not a port",
		`"ports": "ssh"`:                       "not a port",
		`"ports": "90-80"`:                     "write 80-90",
		`"ports": [[80, 90]]`:                  "cannot be read",
		`"ports": {"from": 80}`:                "cannot be read",
		`"protocol": ["tcp", "udp"]`:           "cannot be read",
		`"protocol": "http"`:                   "not a protocol",
		`"protocol": 44`:                       "extension header",
		`"protocol": "icmp", "ports": 8`:       "only tcp, udp and sctp",
		`"cidr": "10.0.0.7/24"`:                "write 10.0.0.0/24",
		`"cidr": "::ffff:10.0.0.7"`:            "write it as IPv4",
		`"cidr": "10.0.0.0/8", "group": "web"`: "both a cidr and a group",
		`"protocol": 58, "cidr": "10.0.0.0/8"`: "no icmpv6 packet",
		`"group": "red/web"`:                   "own groups",
		`"ports": "` + strings.Repeat("1,", api.MaxRules) + `1"`: "use ranges",
	} {
		if status, answer := put(given); status != 422 || !strings.Contains(answer, cause) || !strings.Contains(answer, "rules[1]") {
			t.Errorf("%.80s got %d %.600s", given, status, answer)
		}
	}
	if w := r.curl("PUT /v1/tenants/blue/groups/web", `{"rules": [{"direction": "ingress"}]}`); w.Code != 422 || !strings.Contains(w.Body.String(), "not a direction") {
		t.Errorf("an unknown direction got %d %s", w.Code, w.Body)
	}
	if now := must(r.client.Group(t.Context(), "blue", "web")); now != saved {
		t.Errorf("a refused write left %+v", now)
	}
}

func TestAFullBatchHasRoomForGroupsWithRules(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0).atLevel11()
	rules := api.RulesOf(slices.Repeat([]api.Rule{{Direction: api.In, Protocol: "tcp", Ports: "443", CIDR: "10.0.0.0/24"}}, 10)...)
	ops := make([]api.Op, api.MaxBatch)
	for i := range ops {
		ops[i] = api.Op{Verb: api.PutGroup, Tenant: "blue", Name: fmt.Sprint("group-", i), Rules: rules}
	}
	must(r.client.Atomic(t.Context(), ops))
	must(r.client.Do(t.Context(), api.Op{Verb: api.PutGroup, Tenant: "blue", Name: "on-the-second-page", Rules: rules}))
	if groups := must(r.client.Groups(t.Context(), "blue")); len(groups) != len(ops)+1 || groups[500].Rules != rules {
		t.Errorf("there are %d groups", len(groups))
	}
	for _, rules := range []string{"[" + strings.Repeat("{},", 300_000) + "{}]", "[" + strings.Repeat("{},", 1000) + "{}]", "[1]", "[{]", "[[]", "{}"} {
		if w := r.curl("POST /v1/batch", `{"ops": [{"op": "put_group", "tenant": "blue", "name": "a", "rules": `+rules+`}]}`); w.Code != 400 && w.Code != 422 {
			t.Errorf("the rules %.20s got %d %.200s", rules, w.Code, w.Body)
		}
	}
}

func TestGroupsInRequests(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	const groups, vms = "/v1/tenants/blue/groups", "/v1/tenants/blue/vms"
	for line, body := range map[string]string{"PUT " + groups + "/web": `{"rules": []}`, "POST " + vms: `{"name": "a", "host": "host-1", "groups": ["web"]}`} {
		if w := r.curl(line, body); !strings.Contains(w.Body.String(), api.CodeUpgradeUnfinished) {
			t.Errorf("at level 10, %s got %d %s", line, w.Code, w.Body)
		}
	}
	r.atLevel11()
	for _, c := range []struct {
		line, body, header string
		status             int
		answer             string
	}{
		{"PUT " + groups + "/db", `{"rules": [{"direction": "in", "group": "web"}]}`, "", 404, api.CodeNoGroup},
		{"PUT " + groups + "/web", `{}`, "", 422, "rules"},
		{"PUT " + groups + "/web", `{"rules": []}`, "Idempotency-Key: first", 200, `{"tenant":"blue","name":"web","rules":[],"seq":4}`},
		{"PUT " + groups + "/web", `{"rules": [{"direction": "out"}]}`, `If-Match: "4"`, 200, `"seq":5`},
		{"PUT " + groups + "/web", `{"rules": [{"direction": "out", "protocol": "any"}]}`, "", 200, `"seq":5`},
		{"PUT " + groups + "/web", `{"rules": []}`, "Idempotency-Key: first", 200, `"rules":[],"seq":4`},
		{"PUT " + groups + "/web", `{"rules": []}`, `If-Match: "4"`, 412, api.CodeSeqMismatch},
		{"PUT " + groups + "/db", `{"rules": [{"direction": "in", "group": "web"}]}`, "", 200, `"seq":6`},
		{"GET " + groups + "?limit=1", "", "", 200, `"group":"web"}],"seq":6}],"next":"db"`},
		{"POST " + vms, `{"name": "a", "host": "host-1", "groups": ["wbe"]}`, "", 404, api.CodeNoGroup},
		{"POST " + vms, `{"name": "a", "host": "host-1", "untracked": true}`, "", 422, "in no group"},
		{"POST " + vms, `{"name": "a", "host": "host-1", "groups": ["web", "db", "web"]}`, "", 200, `"groups":["db","web"]`},
		{"POST " + vms + "/a/move", `{"host": "host-2"}`, "Idempotency-Key: move", 200, `"groups":["db","web"]`},
		{"DELETE " + groups + "/db", "", "", 409, api.CodeNotEmpty},
		{"PUT " + vms + "/a/groups", `{}`, "", 422, "groups"},
		{"PUT " + vms + "/a/groups", `{"groups": null}`, "", 422, "groups"},
		{"POST /v1/batch", `{"ops": [{"op": "set_groups", "tenant": "blue", "vm": "a"}]}`, "", 200, "has no groups"},
		{"POST /v1/batch", `{"ops": [{"op": "put_group", "tenant": "blue", "name": "web"}]}`, "", 200, "has no rules"},
		{"PUT " + vms + "/a/groups", `{"groups": ["db"], "untracked": true}`, "", 200, `"host":"host-2"`},
		{"GET " + vms + "/a/groups", "", "", 200, `{"groups":["db"],"untracked":true}`},
		{"POST " + vms + "/a/move", `{"host": "host-2"}`, "Idempotency-Key: move", 200, `"groups":["db","web"],"fed"`},
		{"DELETE " + groups + "/web", "", "", 409, api.CodeNeeded},
		{"POST " + vms + "/a/park", "", "", 200, `"groups":["db"]`},
		{"DELETE " + vms + "/a/groups", "", "", 200, `"parked":true,"fed"`},
		{"POST /v1/batch", `{"atomic": true, "ops": [{"op": "put_group", "tenant": "blue", "name": "db", "rules": [{"direction": "in", "ports": [1, 2]}]},
			{"op": "delete_group", "tenant": "blue", "name": "web"}, {"op": "set_groups", "tenant": "blue", "vm": "a", "groups": ["db"]}]}`, "", 200, `"ports":"1,2"`},
		{"GET " + groups + "/web", "", "", 404, api.CodeNoGroup},
		{"GET " + vms, "", "", 200, `"groups":["db"]`},
	} {
		headers := strings.FieldsFunc(c.header, func(r rune) bool { return r == '\n' })
		if w := r.curl(c.line, c.body, headers...); w.Code != c.status || !strings.Contains(w.Body.String(), c.answer) {
			t.Errorf("%s %s got %d %s", c.line, c.body, w.Code, w.Body)
		}
	}
	emptied := []api.Op{{Verb: api.SetGroups, Tenant: "blue", VM: "a"}, {Verb: api.PutGroup, Tenant: "blue", Name: "db"}}
	if _, err := r.client.Atomic(t.Context(), emptied); err != nil {
		t.Errorf("the client's empty lists got %v", err)
	}
}
