// Package planted shows that Perch's checks can fail. It plants one bug at a
// time, by a compiler overlay that leaves the source as it is, and expects the
// simulator, perch check or real packets to find it. Only tests import it.
package planted

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// A Bug is a mistake that someone could make.
type Bug struct {
	Name  string
	Edits []Edit

	Simulated bool   // the simulator must find it
	Scenario  string // the scenario of perch check that must find it, if any
	Promise   string // which promise that must find broken
	Traffic   string // the test of package traffic that must find it, if any
}

// An Edit replaces text that occurs exactly once in a file.
type Edit struct{ File, Old, New string }

// Plant writes the edited files of the module at root into dir, and returns the
// flag that makes the go command use them.
func (b Bug) Plant(root, dir string) (flag string, err error) {
	replace := map[string]string{}
	for i, e := range b.Edits {
		path := filepath.Join(root, e.File)
		from, edited := replace[path]
		if !edited {
			from = path
		}
		text, err := os.ReadFile(from)
		if err != nil {
			return "", err
		}
		if n := strings.Count(string(text), e.Old); n != 1 {
			return "", fmt.Errorf("%s has %q %d times: bring the bug %q up to date", e.File, e.Old, n, b.Name)
		}
		replace[path] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		if err := os.WriteFile(replace[path], []byte(strings.Replace(string(text), e.Old, e.New, 1)), 0o600); err != nil {
			return "", err
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace})
	path := filepath.Join(dir, "overlay.json")
	return "-overlay=" + path, os.WriteFile(path, overlay, 0o600)
}
