package cli_test

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

// In a network of their own, the scripts may cut links and pick any address.
func TestMain(m *testing.M) { labtest.Isolated(m) }

// TestScripts runs the built program as a person would, against real labs.
func TestScripts(t *testing.T) {
	bin, races := labtest.RaceBin(t), t.TempDir()
	t.Cleanup(func() {
		reports, _ := filepath.Glob(filepath.Join(races, "*"))
		for _, file := range reports {
			report, _ := os.ReadFile(file)
			t.Errorf("a program had a data race:\n%s", report)
		}
	})
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", bin+":"+env.Getenv("PATH"))
			env.Setenv("GORACE", "atexit_sleep_ms=0 log_path="+filepath.Join(races, "race"))
			env.Defer(func() { takeLabsDown(env.WorkDir) })
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"perch":     func(ts *testscript.TestScript, _ bool, args []string) { expect(ts, 0, 0, args) },
			"exits":     withStatus(0),
			"until":     withStatus(30 * time.Second),
			"shows":     shows,
			"flawed":    buildFlawed,
			"shortlife": shortenCertificate,
			"calm":      staysCalm,
			"isjson":    isJSON,
			"labenv":    labEnv,
			"resave":    resave,
			"envfrom":   envFrom,
		},
	})
}

// withStatus returns a command "STATUS perch ARGS...", which must exit with
// STATUS, and may be repeated for some time until it does.
func withStatus(patience time.Duration) func(*testscript.TestScript, bool, []string) {
	return func(ts *testscript.TestScript, _ bool, args []string) {
		want, err := strconv.Atoi(args[0])
		ts.Check(err)
		expect(ts, want, patience, args[2:])
	}
}

func expect(ts *testscript.TestScript, want int, patience time.Duration, args []string) {
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		err, got := ts.Exec("perch", args...), 0
		if exit, ok := errors.AsType[*exec.ExitError](err); ok {
			got = exit.ExitCode()
		} else {
			ts.Check(err)
		}
		if got == want {
			return
		} else if time.Now().After(deadline) {
			ts.Fatalf("exit status %d, want %d", got, want)
		}
	}
}

// shows is a command "REGEXP perch ARGS...", which is repeated for some time until its output matches.
func shows(ts *testscript.TestScript, _ bool, args []string) {
	want := regexp.MustCompile("(?m)" + args[0])
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		if _ = ts.Exec("perch", args[2:]...); want.MatchString(ts.ReadFile("stdout")) {
			return
		} else if time.Now().After(deadline) {
			ts.Fatalf("no match for %q", args[0])
		}
	}
}

// isJSON checks that the last command printed one JSON document and nothing else.
func isJSON(ts *testscript.TestScript, _ bool, _ []string) {
	if !json.Valid([]byte(ts.ReadFile("stdout"))) {
		ts.Fatalf("stdout is not JSON")
	}
}

// labEnv sets $API and $PROBE (host-1's) from the lab in a directory.
func labEnv(ts *testscript.TestScript, _ bool, args []string) {
	l, err := lab.Open(ts.MkAbs(args[0]))
	ts.Check(err)
	ts.Setenv("API", strings.Join(l.API, ","))
	ts.Setenv("PROBE", l.Node("host-1").Probe)
}

// resave is a command "utf-8|utf-16 FILE...", which saves files again as Windows does: with a byte order mark, and CRLF.
func resave(ts *testscript.TestScript, _ bool, args []string) {
	encodings := map[string]encoding.Encoding{"utf-8": unicode.UTF8BOM, "utf-16": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)}
	for _, file := range args[1:] {
		saved, err := encodings[args[0]].NewEncoder().String(strings.ReplaceAll(ts.ReadFile(file), "\n", "\r\n"))
		ts.Check(err)
		ts.Check(os.WriteFile(ts.MkAbs(file), []byte(saved), 0o600))
	}
}

// envFrom is a command "NAME FILE", which does what a shell's NAME=$(cat FILE) does.
func envFrom(ts *testscript.TestScript, _ bool, args []string) {
	ts.Setenv(args[0], strings.TrimRight(ts.ReadFile(args[1]), "\n"))
}

// takeLabsDown ends what a script that failed has left running.
func takeLabsDown(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if l, err := lab.Open(filepath.Join(dir, entry.Name())); err == nil && !l.Spread {
			_ = l.Down()
		}
	}
}
