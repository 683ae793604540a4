package diagnosis

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// list writes names as "host-3, host-100..host-139 and 12 more", so that a rack
// that has failed is seen as one.
func list(names []string) string {
	const most = 6
	var groups []string
	for len(names) > 0 && len(groups) < most {
		run := 1
		for run < len(names) && follows(names[run-1], names[run]) {
			run++
		}
		if run < 3 {
			groups, names = append(groups, names[0]), names[1:]
		} else {
			groups, names = append(groups, names[0]+".."+names[run-1]), names[run:]
		}
	}
	if len(names) > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(groups, ", "), len(names))
	}
	return strings.Join(groups, ", ")
}

// follows reports whether b is a with its final number raised by one.
func follows(a, b string) bool {
	stem := strings.TrimRight(a, "0123456789")
	n, err := strconv.Atoi(a[len(stem):])
	return err == nil && b == fmt.Sprintf("%s%0*d", stem, len(a)-len(stem), n+1)
}

// hostsAre writes "host-3 is" or "40 hosts (host-100..host-139) are".
func hostsAre(names []string) string {
	if len(names) == 1 {
		return names[0] + " is"
	}
	return fmt.Sprintf("%d hosts (%s) are", len(names), list(names))
}

// count writes "1 VM" or "2 VMs".
func count(n int, thing string) string {
	if n == 1 {
		return "1 " + thing
	}
	return fmt.Sprintf("%d %ss", n, thing)
}

// roughly writes a duration in its largest unit.
func roughly(d time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case d >= 2*day:
		return count(int(d/day), "day")
	case d >= 2*time.Hour:
		return count(int(d/time.Hour), "hour")
	case d >= 2*time.Minute:
		return count(int(d/time.Minute), "minute")
	}
	return count(int(d/time.Second), "second")
}
