package cli

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/node/pki"
)

func TestTheConfigFlagWinsOverTheEnvironment(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(t.TempDir(), "client.json")
	settings := Settings{Directory: api.Directory{Version: 1, Servers: []string{"https://192.0.2.1:7400"}}, CA: string(authority.PEM()), Token: "secret"}
	if err := settings.Save(file); err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]string{"PERCH_LAB": t.TempDir(), "PERCH_SERVER": "https://192.0.2.2:7400", "PERCH_CA": "other.pem"} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(name, value)
			c, err := Connect(Target{Settings: file})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			if got := c.servers; !slices.Equal(got, settings.Servers) {
				t.Errorf("the servers are %v", got)
			}
		})
	}
}
