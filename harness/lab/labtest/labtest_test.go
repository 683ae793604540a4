package labtest

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestTheProgramsNeedNoModuleThatMakeBuildDidNotFetch(t *testing.T) {
	cache, err := exec.Command("go", "env", "GOMODCACHE").Output()
	if err != nil {
		t.Fatal(err)
	}
	empty := t.TempDir()
	load := func(proxy string, packages ...string) {
		t.Helper()
		var complaints strings.Builder
		cmd := exec.Command("go", append([]string{"list", "-modcacherw", "-buildvcs=false", "-deps"}, packages...)...)
		cmd.Env, cmd.Stderr = append(os.Environ(), "GOMODCACHE="+empty, "GOSUMDB=off", "GOPROXY="+proxy), &complaints
		if err := cmd.Run(); err != nil {
			t.Fatalf("with GOPROXY=%s, %v: %v\n%s", proxy, packages, err, &complaints)
		}
	}
	load("file://"+strings.TrimSpace(string(cache))+"/cache/download", "../../../cmd/...") // as make build does
	load("off", Programs...)
}
