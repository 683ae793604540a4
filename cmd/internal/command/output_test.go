package command

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
	"github.com/kestrel-mobile/perch/internal/node/settings"
)

func TestOutputThatCannotBeWrittenIsAFailure(t *testing.T) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer full.Close()
	cmd := new(cobra.Command)
	cmd.SetOut(full)
	if err := OutputFlag(cmd).Print(nil, func(w io.Writer) { fmt.Fprintln(w, "a secret") }); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("got %v", err)
	}
}

func TestIfSeqZeroIsRefused(t *testing.T) {
	t.Setenv("PERCH_CONFIG", t.TempDir()+"/none")
	root := Root()
	root.SetArgs([]string{"vm", "stop", "blue/web", "--if-seq", "0", "--server", "https://127.0.0.1:1", "--token", "secret"})
	if err := root.Execute(); err == nil || !strings.Contains(err.Error(), "no VM is at seq 0") {
		t.Errorf("got %v", err)
	}
}

func TestWhatIsEmptyDoesNotPassForNone(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Setenv("PERCH_CONFIG", "") // which puts back what was there
	os.Unsetenv("PERCH_CONFIG")
	usual := cli.Settings{Directory: api.Directory{Servers: []string{"the usual cluster"}}, Token: "the admin's"}
	if err := usual.Save(cli.SettingsPath("")); err != nil {
		t.Fatal(err)
	}
	expect := func(t *testing.T, want string, args ...string) {
		root := Root()
		root.SetArgs(args)
		if err := root.Execute(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want %q, got %v", args, want, err)
		}
	}
	const stop = "vm stop blue/web"
	for flag, command := range map[string]string{
		"config": stop, "lab": stop, "server": stop, "token": stop, "token-file": stop, "key": stop,
		"host": "vm list", "address": "vm start blue/web host-1",
	} {
		t.Run(flag, func(t *testing.T) {
			args := strings.Fields(command)
			expect(t, "--"+flag+" is empty", append(args, "--"+flag, "")...)
			t.Setenv(settings.Variable(flag), "")
			expect(t, settings.Variable(flag)+" is empty", args...)
		})
	}
	t.Setenv("PERCH_IF_SEQ", "")
	expect(t, "PERCH_IF_SEQ is empty", strings.Fields(stop)...)

	// A flag wins over an empty variable too, and a daemon takes one for none.
	for _, name := range []string{"PERCH_LAB", "PERCH_TOKEN", "PERCH_WAIT", "PERCH_METRICS"} {
		t.Setenv(name, "")
	}
	expect(t, `server "another"`, strings.Fields(stop+" --if-seq 4 --server another --token secret")...)
	expect(t, "holds no node", "reflector", "--node-dir", t.TempDir())
}
