package docs_test

import (
	"cmp"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var (
	update = flag.Bool("update", false, "write the table of journal/bugs.md afresh, from the bugs' own files")

	bugHead    = regexp.MustCompile(`^# Bug (P?\d+): (.+)\n\nState: (fixed|partly fixed|open|cannot be fixed)\b`)
	knownIssue = regexp.MustCompile(`(?m)^- \*\*Bug (P?\d+): .*(?:\n  .*)*`)
)

// A bug is the head of a file in the journal.
type bug struct{ id, title, state, file string }

// bugs returns the journal's bugs by number, with the proved limits (P1 and so on) last.
func bugs(t *testing.T) (all []bug) {
	pages, _ := fs.Glob(root, "journal/bug-*.md")
	for _, page := range pages {
		m := bugHead.FindStringSubmatch(read(t, page))
		if m == nil {
			t.Fatalf("%s must begin with a heading and a state, like the other bugs' files", page)
		}
		all = append(all, bug{m[1], m[2], m[3], path.Base(page)})
	}
	rank := func(b bug) int {
		n, _ := strconv.Atoi(strings.Replace(b.id, "P", "1000", 1))
		return n
	}
	slices.SortFunc(all, func(a, b bug) int { return cmp.Compare(rank(a), rank(b)) })
	return all
}

func TestTheIndexHasEveryBugsState(t *testing.T) {
	const head = "| Bug | What happened | State |\n|--:|---|---|\n"
	old := read(t, "journal/bugs.md")
	want, _, _ := strings.Cut(old, head)
	want += head
	for _, b := range bugs(t) {
		want += fmt.Sprintf("| [%s](%s) | %s | %s |\n", b.id, b.file, b.title, b.state)
	}
	if *update {
		if err := os.WriteFile("../journal/bugs.md", []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if old != want {
		t.Error("journal/bugs.md is out of date: run go test ./docs -update")
	}
}

func TestEveryBugSaysWhoFoundIt(t *testing.T) {
	for _, b := range bugs(t) {
		if !strings.Contains(read(t, "journal/"+b.file), "Found by ") {
			t.Errorf("journal/%s must say who found the bug: Found by ...", b.file)
		}
	}
}

func TestEveryBugThatIsLeftIsAKnownIssueWithATest(t *testing.T) {
	issues := map[string]string{}
	for _, m := range knownIssue.FindAllStringSubmatch(read(t, "README.md"), -1) {
		issues[m[1]] += m[0]
	}
	for _, b := range bugs(t) {
		if b.state != "fixed" && !testName.MatchString(issues[b.id]) {
			t.Errorf("bug %s is not fixed, so the README's known issues must describe it and name its test", b.id)
		}
		delete(issues, b.id)
	}
	for id := range issues {
		t.Errorf("the README's known issues have bug %s, which has no file in the journal", id)
	}
}
