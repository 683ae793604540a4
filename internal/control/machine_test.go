package control

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/disk"
)

// The server meets its own log in a format from before the first release, or from a later one.
func TestAServerDoesNotStartOnCommandsThatItCannotRead(t *testing.T) {
	const versionAt = 24 // a command's first byte, behind the store's envelope
	for name, c := range map[string]struct {
		spoil  func(entry []byte) []byte
		advice string
	}{
		"older":     {func(e []byte) []byte { e[versionAt]--; return e }, "older Perch"},
		"newer":     {func(e []byte) []byte { e[versionAt] = byte(level.Highest + 1); return e }, "newer Perch"},
		"cut short": {func(e []byte) []byte { return e[:len(e)-1] }, "malformed"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := loneServer(t)
			saveAToken(t, cfg)
			rewriteLog(t, filepath.Join(cfg.DataDir, "log"), func(entry *raft.Log) {
				if bytes.Contains(entry.Data, []byte("precious")) {
					entry.Data = c.spoil(bytes.Clone(entry.Data))
				}
			})
			before := filesIn(cfg.DataDir)

			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			err := Run(ctx, cfg)
			if err == nil || !strings.Contains(err.Error(), c.advice) {
				t.Fatalf("got %v, want the server to stop and say %q", err, c.advice)
			}
			t.Log(err)
			after := filesIn(cfg.DataDir)
			for path, contents := range before {
				if after[path] != contents {
					t.Errorf("%s was changed", path)
				}
			}
			if len(after) != len(before) {
				t.Errorf("the data directory had %d files, and has %d", len(before), len(after))
			}
		})
	}
}

func loneServer(t *testing.T) Config {
	// On an address of its own, no other test can take the server's ports between its runs.
	ip := fmt.Sprintf("127.0.%d.%d", 100+rand.N(156), 1+rand.N(254)) // no lab takes any in 127.0
	self := roster.Member{Name: "control-1", ID: 1, Addr: ip + ":7410", API: ip + ":7400"}
	dir := t.TempDir()
	must(0, node.Create(dir, must(node.FirstControl(must(pki.NewAuthority()), roster.Roster{Version: 1, Controls: roster.Members{self}}, []byte{1}))))
	return Config{Node: must(node.Open(dir, pki.Control)), DataDir: t.TempDir(), Listen: self.Addr, API: self.API,
		FirstToken: intent.HashOf("secret"), ShareBits: 12, CertificateLife: pki.DefaultLife, Logger: slog.New(slog.DiscardHandler)}
}

// saveAToken runs the server until it has acknowledged one write.
func saveAToken(t *testing.T, cfg Config) {
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	ended := make(chan error)
	go func() { ended <- Run(ctx, cfg) }()
	defer func() {
		stop()
		if err := <-ended; err != nil {
			t.Log("the server ended with:", err)
		}
	}()
	client := must(api.New(api.Config{Servers: []string{"https://" + cfg.API}, CA: cfg.Node.Authority.PEM(), Token: "secret"}))
	defer client.Close()
	for {
		_, _, err := client.CreateToken(ctx, "precious", api.Grant{Role: api.Invited, Joins: "host", TTLSeconds: 60}) // all that a founder gives
		if err == nil {
			return
		}
		if ctx.Err() != nil {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func rewriteLog(t *testing.T, dir string, change func(*raft.Log)) {
	log := must(disk.OpenLog(dir))
	defer log.Close()
	first, last := log.Bounds()
	var entries []*raft.Log
	for index := first; index <= last; index++ {
		entry := new(raft.Log)
		must(0, log.GetLog(index, entry))
		change(entry)
		entries = append(entries, entry)
	}
	must(0, log.DeleteRange(first, last))
	must(0, log.StoreLogs(entries))
}

// filesIn returns the contents of every file under a directory, by path. It leaves
// out the zeros that pad a log file, which every start removes.
func filesIn(dir string) map[string]string {
	files := map[string]string{}
	must(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = strings.TrimRight(string(must(os.ReadFile(path))), "\x00")
		}
		return err
	}))
	return files
}
