package pki

import "testing"

func TestAStatementVerifiesOnlyAsItWasSigned(t *testing.T) {
	ours := must(NewAuthority())
	host := must(ours.Issue(Identity{Role: Host, Name: "host-1", ID: 1}))
	statement := []byte("version 7")
	signature := ours.SignStatement("roster", statement)
	if err := host.VerifyStatement("roster", statement, signature); err != nil {
		t.Fatal(err)
	}

	otherCluster := must(NewAuthority())
	nodesOwnKey := &Authority{key: host.key}
	for name, err := range map[string]error{
		"other bytes":       host.VerifyStatement("roster", []byte("version 8"), signature),
		"another purpose":   host.VerifyStatement("history", statement, signature),
		"no signature":      host.VerifyStatement("roster", statement, nil),
		"another cluster's": host.VerifyStatement("roster", statement, otherCluster.SignStatement("roster", statement)),
		"a node's own key":  host.VerifyStatement("roster", statement, nodesOwnKey.SignStatement("roster", statement)),
	} {
		if err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func BenchmarkStatement(b *testing.B) {
	authority := must(NewAuthority())
	host := must(authority.Issue(Identity{Role: Host, Name: "host-1", ID: 1}))
	signature := authority.SignStatement("roster", nil)
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			authority.SignStatement("roster", nil)
		}
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			_ = host.VerifyStatement("roster", nil, signature)
		}
	})
}
