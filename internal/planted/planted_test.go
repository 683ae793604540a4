package planted

import (
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

var hunt = flag.Bool("hunt", false, "build with each bug and look for it, which takes minutes")

// TestBugs checks that each bug can still be planted and, with -hunt, that it is found.
func TestBugs(t *testing.T) {
	root, _ := filepath.Abs("../..")
	for _, bug := range Bugs {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			overlay, err := bug.Plant(root, t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			if *hunt && bug.Simulated {
				simulate(t, root, overlay)
			}
		})
	}
}

func simulate(t *testing.T, root, overlay string) {
	out, _ := exec.Command("go", "-C", root, "test", overlay, "./internal/sim", "-run", "Seeds", "-seeds", "3000").CombinedOutput()
	found := regexp.MustCompile(`seed \d+, at .{0,120}`).Find(out)
	if found == nil {
		t.Fatalf("the simulator did not find it:\n%s", out)
	}
	t.Logf("the simulator: %s", found)
}
