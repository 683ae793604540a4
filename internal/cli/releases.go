package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-mobile/perch/api"
)

// releasesIn takes the first answer that has releases. During an upgrade the best informed server may be too old to.
func releasesIn(answers []*api.Health) (level int, releases []api.ReleaseUse) {
	for _, h := range answers {
		if h != nil && len(h.Releases) > 0 {
			return h.Level, h.Releases
		}
	}
	return 0, nil
}

// addReleases adds a row for each release, such as "v1.2.0 on control-1, all reflectors, 40 hosts", and one for the level.
func addReleases(t Columns, s Status) {
	for _, release := range s.Releases {
		where := slices.Concat(
			someOrAll(release.Controls, len(s.ControlStates), "control servers"),
			someOrAll(release.Reflectors, len(s.ReflectorStates), "reflectors"))
		if release.Hosts > 0 {
			where = append(where, Count(release.Hosts, "host"))
		}
		t.Row("version", fmt.Sprintf("%s on %s", release.Version, strings.Join(where, ", ")))
	}
	if s.Level != 0 {
		t.Row("level", s.Level)
	}
}

func someOrAll(names []string, total int, role string) []string {
	if len(names) == total && total > 1 {
		return []string{"all " + role}
	}
	return names
}
