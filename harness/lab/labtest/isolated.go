package labtest

import (
	"fmt"
	"os"
	"testing"

	"github.com/kestrel-mobile/perch/harness/lab"
)

// Isolated is a TestMain that runs the tests in a network of their own, where they are root.
func Isolated(m *testing.M) {
	if err := lab.Isolate(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	m.Run()
}
