package deploy_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

// Bug 1300.
func TestBIRDTakesTheShippedConfigurationAfterABoot(t *testing.T) {
	bootBIRD(t, func(string) bool { return true })
}

// Bug 1556. The package of 87a1b11d has no file for systemd-tmpfiles, so only a copy is left.
func TestBIRDStartsAfterTheChangelogsWayBack(t *testing.T) {
	changelog := read(t, "../CHANGELOG.md")
	bootBIRD(t, func(file string) bool { return strings.Contains(changelog, "`cp "+file+" /etc/tmpfiles.d/`") })
}

// bootBIRD has BIRD read its configuration, with only what the package's remaining files for systemd-tmpfiles make in /run.
func bootBIRD(t *testing.T, remains func(file string) bool) {
	bird, tmpfiles, root := labtest.Need(t, "bird", "bird2"), labtest.Need(t, "systemd-tmpfiles", "systemd"), t.TempDir()
	must(t, os.Mkdir(root+"/run", 0o755))
	for _, file := range regexp.MustCompile(`src: deploy/(\S+), dst: (/usr/lib/tmpfiles.d/[\w.-]+)`).FindAllStringSubmatch(read(t, "packages/nfpm.yaml"), -1) {
		if remains(file[2]) {
			run(t, read(t, file[1]), tmpfiles, "--create", "--root", root, "-")
		}
	}
	write(t, root+"/bird.conf", strings.ReplaceAll(read(t, "gateway/bird.conf")+read(t, "gateway/bird6.conf"), `"/run/`, `"`+root+"/run/"))
	run(t, "", bird, "-p", "-c", root+"/bird.conf")
}
