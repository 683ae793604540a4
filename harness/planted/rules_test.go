package planted

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// TestRules checks that each rule can still be left out and, with -hunt, that the
// search of every state then finds a fault. It prints the search's story.
func TestRules(t *testing.T) {
	root, _ := filepath.Abs("../..")
	for search, rules := range map[string][]Rule{"TestNoRouteIsWrong": routingRules, "TestLivenessKeepsItsPromises": livenessRules} {
		for _, rule := range rules {
			t.Run(rule.Name, func(t *testing.T) {
				t.Parallel()
				overlay, err := Bug{Name: rule.Name, Edits: rule.Edits}.Plant(root, t.TempDir())
				switch {
				case err != nil:
					t.Fatal(err)
				case *hunt && rule.Case != "":
					failCase(t, root, overlay, rule.Case)
				case *hunt:
					explore(t, root, overlay, search, rule)
				}
			})
		}
	}
}

func explore(t *testing.T, root, overlay, search string, rule Rule) {
	// One world at a time, so that the story is the same each time.
	args := []string{"-C", root, "test", "-vet=off", overlay, "./harness/explore", "-run", search + "/" + rule.World, "-v", "-cpu", "1"}
	if rule.World != "" {
		args = append(args, "-deep")
	}
	out, _ := exec.Command("go", args...).CombinedOutput()
	found := regexp.MustCompile(`broken: (.*\n( {8}.*\n)*)`).FindSubmatch(out)
	if found == nil {
		t.Fatalf("the search did not find it:\n%s", out)
	}
	t.Logf("without it, %s", found[1])
	if !bytes.Contains(found[1], []byte(rule.Breaks)) {
		t.Errorf("want %q", rule.Breaks)
	}
}

func failCase(t *testing.T, root, overlay, name string) {
	pkg, test := filepath.Split(name)
	out, _ := exec.Command("go", "-C", root, "test", "-vet=off", overlay, "./"+pkg, "-run", test).CombinedOutput()
	found := regexp.MustCompile(`--- FAIL: .*\n.{0,200}`).Find(out)
	if found == nil {
		t.Fatalf("%s did not fail:\n%s", name, out)
	}
	t.Logf("%s", found)
}
