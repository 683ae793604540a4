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
	update = flag.Bool("update", false, "write the table of journal/bugs/README.md afresh, from the bugs' own files")

	bugHead = regexp.MustCompile(`^# Bug (P?\d+): (.+)\n\nState: (fixed|partly fixed|open|cannot be fixed)\b`)

	// knownIssue matches a link to a bug's file, a colon, and the text up to the next link or bracket, which names its test.
	knownIssue = regexp.MustCompile(`\[bug (P?\d+)\]\([^)]+\): ([^\[)\n]*)`)

	// expectedFailure matches the id in a call of knownbug.Expect.
	expectedFailure = regexp.MustCompile(`knownbug\.Bug\{ID: "(P?\d+)"`)
)

// A bug is the head of a file in the journal.
type bug struct{ id, title, state, file string }

// bugs returns the journal's bugs by number, with the proved limits (P1 and so on) last.
func bugs(t *testing.T) (all []bug) {
	pages, _ := fs.Glob(root, "journal/bugs/[0-9P]*.md")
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
	old := read(t, "journal/bugs/README.md")
	want, _, _ := strings.Cut(old, head)
	want += head
	for _, b := range bugs(t) {
		want += fmt.Sprintf("| [%s](%s) | %s | %s |\n", b.id, b.file, b.title, b.state)
	}
	if *update {
		if err := os.WriteFile("../journal/bugs/README.md", []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if old != want {
		t.Error("journal/bugs/README.md is out of date: run go test ./docs -update")
	}
}

func TestEveryBugSaysWhoFoundIt(t *testing.T) {
	for _, b := range bugs(t) {
		if !strings.Contains(read(t, "journal/bugs/"+b.file), "Found by ") {
			t.Errorf("journal/bugs/%s must say who found the bug: Found by ...", b.file)
		}
	}
}

// A bug is left if it is not fixed, or if a test is still expected to fail for it.
func TestEveryBugThatIsLeftIsAKnownIssueWithATest(t *testing.T) {
	left := map[string]bool{}
	for _, b := range bugs(t) {
		left[b.id] = b.state != "fixed"
	}
	for _, file := range files(t, "_test.go") {
		for _, m := range expectedFailure.FindAllStringSubmatch(read(t, file), -1) {
			left[m[1]] = true
		}
	}
	tested := map[string]bool{}
	for _, page := range manual(t) {
		for _, m := range knownIssue.FindAllStringSubmatch(read(t, page), -1) {
			tested[m[1]] = tested[m[1]] || testName.MatchString(m[2])
			if _, inJournal := left[m[1]]; !inJournal {
				t.Errorf("%s describes bug %s, which has no file in the journal", page, m[1])
			}
		}
	}
	_, knownFaults, _ := strings.Cut(read(t, "docs/promises.md"), "\n## Known faults\n")
	_, knownIssues, _ := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	for id, isLeft := range left {
		named := regexp.MustCompile(`[( ]` + id + `[,)]`).MatchString
		if isLeft && !named(knownIssues) {
			t.Errorf("bug %s is left, so the known issues in README.md must have a line with its number", id)
		}
		if isLeft && !tested[id] {
			t.Errorf("bug %s is left, so docs/limits.md must describe it and end with ([bug %[1]s](FILE): `TEST`)", id)
		}
		if isLeft && !named(knownFaults) {
			t.Errorf("bug %s is left, so the known faults in docs/promises.md must list it under the promise that it breaks", id)
		}
	}
}
