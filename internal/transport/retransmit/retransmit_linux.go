package retransmit

import (
	"time"

	"golang.org/x/sys/unix"
)

// twoSlowestTicks is the least timeout that every kernel with the option accepts.
// A kernel refuses less than two of its clock ticks, and the slowest clock has 100 Hz.
const twoSlowestTicks = 20 * time.Millisecond

// setMinTimeout needs Linux 6.15. The kernel also keeps the socket's delayed
// acknowledgements below this timeout, so TCP_DELACK_MAX_US need not be set.
func setMinTimeout(fd uintptr) {
	for _, timeout := range []time.Duration{MinTimeout, twoSlowestTicks} {
		err := unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(timeout.Microseconds()))
		if err != unix.EINVAL {
			return
		}
	}
}
