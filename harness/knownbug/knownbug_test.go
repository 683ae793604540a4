package knownbug

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// recorder stands in for a test, and notes whether it was failed.
type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Error(...any)          { r.failed = true }
func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestOnlyTheStatedFailurePasses(t *testing.T) {
	always := Bug{ID: "1", Failure: "was lost"}
	sometimes := Bug{ID: "1", Failure: "was lost", Sometimes: true}
	for _, c := range []struct {
		name   string
		bug    Bug
		result error
		listed string // empty if the test must fail
	}{
		{"the stated failure", always, errors.New("a write was lost"), "failed as expected: a write was lost"},
		{"another failure", always, errors.New("no leader"), ""},
		{"the bug has gone", always, nil, ""},
		{"a rare bug that did not show", sometimes, nil, "did not show"},
		{"a rare bug and another failure", sometimes, errors.New("no leader"), ""},
		{"no stated failure", Bug{ID: "1"}, errors.New("anything"), ""},
	} {
		list := filepath.Join(t.TempDir(), "known-bugs")
		t.Setenv("KNOWN_BUGS", list)
		r := &recorder{TB: t}
		Expect(r, c.bug, func() error { return c.result })
		listed, _ := os.ReadFile(list) // missing if nothing was listed
		if r.failed != (c.listed == "") || r.failed != (len(listed) == 0) || !strings.Contains(string(listed), c.listed) {
			t.Errorf("%s: the test failed: %v, and the list has %q", c.name, r.failed, listed)
		}
	}
}
