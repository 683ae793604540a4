package settings

import (
	"os/signal"
	"syscall"
)

// IgnoreHangups keeps a daemon running when it gets SIGHUP, as from logrotate or a closed terminal, and when the
// reader of its log has gone, which raises SIGPIPE. It overrides any earlier signal.Notify for those two.
func IgnoreHangups() { signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) }
