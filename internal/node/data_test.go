package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

func TestADataDirectoryIsOneNodesInOneFormat(t *testing.T) {
	authority, _ := pki.NewAuthority()
	named := func(name string) *Dir {
		creds, _ := authority.Issue(pki.Identity{Role: pki.Control, Name: name, ID: 1})
		return &Dir{Credentials: creds}
	}
	owner, dir := named("control-1"), filepath.Join(t.TempDir(), "data")
	for range 2 {
		if err := owner.Claim(dir); err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(dir, labelFile)
	sound, _ := os.ReadFile(path)
	for _, c := range []struct {
		by          *Dir
		label, want string
	}{
		{named("control-2"), string(sound), "holds the data of control-1"},
		{named("control-1"), string(sound), "holds the data of control-1"},
		{owner, `{"format":999,"node":"a","key":"b"}`, "run the newer Perch"},
		{owner, `{"format":1,"node":"a","key":"b"}`, "is in format 1"},
		{owner, strings.Replace(string(sound), "node", "Node", 1), "is damaged"},
		{owner, string(sound[3:]), "is damaged"},
	} {
		os.WriteFile(path, []byte(c.label), 0o600)
		err := c.by.Claim(dir)
		if after, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), c.want) || string(after) != c.label {
			t.Errorf("want %q and no change; got %v", c.want, err)
		}
	}
}

func TestALabelFollowsTheClustersLevel(t *testing.T) {
	authority, _ := pki.NewAuthority()
	named := func(name string) *Dir {
		creds, _ := authority.Issue(pki.Identity{Role: pki.Control, Name: name, ID: 1})
		return &Dir{Credentials: creds}
	}
	owner, dir := named("control-1"), t.TempDir()
	if err := owner.Claim(dir); err != nil {
		t.Fatal(err)
	}
	for i, step := range []struct {
		by    *Dir
		level level.Level
		want  string
	}{
		{owner, 0, `"format":8,`},
		{named("control-2"), level.L11, `"format":8,`},
		{owner, level.L11, `"format":11,`},
		{owner, 0, `"format":11,`},
		{owner, level.L10, `"format":8,`}, // an old backup has been restored
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), time.Millisecond)
			defer stop()
			step.by.KeepLabel(ctx, dir, func() level.Level { return step.level }, slog.New(slog.DiscardHandler))
		})
		text, _ := os.ReadFile(filepath.Join(dir, labelFile))
		if err := owner.Claim(dir); err != nil || !strings.Contains(string(text), step.want) {
			t.Errorf("step %d left %s, and a claim gets %v", i, text, err)
		}
	}
}
