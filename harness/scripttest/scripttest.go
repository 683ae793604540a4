// Package scripttest plays the text files in which tests write down races.
// A line is a step and, after an arrow, what the step must give. A step with no
// arrow may give anything. Empty lines, and those that begin with #, are skipped.
package scripttest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Run plays each .txt file in testdata as a subtest. It calls begin once for each
// file, to get the function that plays one step and returns what that gave.
func Run(t *testing.T, begin func(*testing.T) (play func(step string) string)) {
	files, _ := filepath.Glob("testdata/*.txt") // only a bad pattern is an error
	if len(files) == 0 {
		t.Fatal("testdata has no .txt file")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) { playFile(t, file, begin(t)) })
	}
}

func playFile(t *testing.T, file string, play func(step string) string) {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	for i, line := range strings.Split(string(text), "\n") {
		if line == "" || line[0] == '#' {
			continue
		}
		t.Logf("%s:%d: %s", file, i+1, line) // so that any failure follows the steps that led to it
		step, want, checked := strings.Cut(line, "->")
		got := play(step)
		if checked && got != strings.TrimSpace(want) {
			t.Fatalf("that step gave: %s", got)
		}
	}
}
