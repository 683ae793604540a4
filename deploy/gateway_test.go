package deploy_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

// Bug 1300. After a boot, /run has only what the package's files for systemd-tmpfiles make.
func TestBIRDTakesTheShippedConfigurationAfterABoot(t *testing.T) {
	bird, tmpfiles, root := labtest.Need(t, "bird", "bird2"), labtest.Need(t, "systemd-tmpfiles", "systemd"), t.TempDir()
	must(t, os.Mkdir(root+"/run", 0o755))
	for _, file := range regexp.MustCompile(`src: deploy/(\S+), dst: /usr/lib/tmpfiles.d/`).FindAllStringSubmatch(read(t, "packages/nfpm.yaml"), -1) {
		run(t, read(t, file[1]), tmpfiles, "--create", "--root", root, "-")
	}
	write(t, root+"/bird.conf", strings.ReplaceAll(read(t, "gateway/bird.conf")+read(t, "gateway/bird6.conf"), `"/run/`, `"`+root+"/run/"))
	run(t, "", bird, "-p", "-c", root+"/bird.conf")
}
