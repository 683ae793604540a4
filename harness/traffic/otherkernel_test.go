//go:build !race

package traffic

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

var onOtherKernel = flag.String("other-kernel", "TestAnAgentNeedsOnlyTheCapabilitiesOfItsUnit", "the tests to run on the older kernel")

// An older verifier refuses programs that a newer one takes. What runs in QEMU never has the race detector, so a run with it leaves this out.
func TestOnAnOlderStockKernel(t *testing.T) {
	t.Parallel()
	for program, debianPackage := range map[string]string{"qemu-system-x86_64": "qemu-system-x86", "busybox": "busybox-static", "depmod": "kmod"} {
		labtest.Need(t, program, debianPackage)
	}
	const kernel = "../../bin/other-kernel"
	if _, err := os.Stat(kernel); err != nil {
		labtest.CannotRun(t, errors.New("there is no older kernel to boot; run 'make other-kernel' on Debian"))
	}
	tests := filepath.Join(t.TempDir(), "tests")
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-buildvcs=false", "-o", tests)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	output, err := exec.CommandContext(t.Context(), "testdata/boot.sh", kernel, bin, tests, *onOtherKernel).CombinedOutput()
	t.Logf("%s", output)
	if err != nil || !regexp.MustCompile(`(?ms)^--- PASS: .*^PASS\r?$`).Match(output) {
		t.Errorf("the tests did not pass there: %v", err)
	}
}
