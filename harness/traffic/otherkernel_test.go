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

// An older verifier refuses programs that a newer one takes (bug 970), and kernels differ in what they let a guest do with a checksum.
// What runs in QEMU never has the race detector, so a run with it leaves this out.
func TestOnAnOlderStockKernel(t *testing.T) {
	t.Parallel()
	for program, debianPackage := range map[string]string{"qemu-system-x86_64": "qemu-system-x86", "busybox": "busybox-static", "depmod": "kmod"} {
		labtest.Need(t, program, debianPackage)
	}
	const kernelPackage, lateChecksums = "../../internal/host/kernel", "CannotChangeAPort|ChangesNothingThatWasChecked|IsFragmentedIfItMayBe|JustTooBig"
	for name, run := range map[string]struct {
		kernel, pkg string
		args        []string
	}{
		"agents on the oldest":    {"oldest-kernel", ".", []string{*onOtherKernel, "-police"}},
		"checksums on the oldest": {"oldest-kernel", kernelPackage, []string{lateChecksums}},
		"checksums on 6.12":       {"other-kernel", kernelPackage, []string{lateChecksums + "|AreWiredInTime"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			passOn(t, filepath.Join("../../bin", run.kernel), run.pkg, run.args...)
		})
	}
}

// passOn boots a kernel as Debian does, with its mitigations on, and runs a package's tests there.
func passOn(t *testing.T, kernel, pkg string, patternAndFlags ...string) {
	if _, err := os.Stat(kernel); err != nil {
		labtest.CannotRun(t, errors.New("there is no older kernel to boot; run 'make other-kernel' on Debian"))
	}
	tests := filepath.Join(t.TempDir(), "tests")
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-buildvcs=false", "-o", tests, pkg)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	output, err := exec.CommandContext(t.Context(), "testdata/boot.sh", append([]string{kernel, bin, tests}, patternAndFlags...)...).CombinedOutput()
	t.Logf("%s", output)
	if err != nil || !regexp.MustCompile(`(?ms)^--- PASS: .*^PASS\r?$`).Match(output) {
		t.Errorf("the tests did not pass there: %v", err)
	}
}
