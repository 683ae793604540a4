package settings

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// release is set by the linker in the programs that 'make release' builds.
var release string

// Version names this program's release: a tag such as v1.2.0, or Go's pseudo-version of the commit, or "(devel)"
// if the build saw no repository. It is for people to read. Levels, and not versions, decide what a node can do.
func Version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

// VersionLine is the answer to --version.
func VersionLine(program string) string {
	return fmt.Sprintf("%s %s, built with %s\n", program, Version(), runtime.Version())
}
