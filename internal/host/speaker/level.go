package speaker

import "github.com/kestrel-mobile/perch/internal/protocol/level"

// Level returns the cluster's level as the host last heard it, or level.Oldest until it has.
func (s *Speaker) Level() level.Level { return max(s.level, level.Oldest) }

// takeLevel goes by the highest level that any session has given, since a reflector may be behind.
func (s *Speaker) takeLevel(from *session, cluster level.Level) {
	from.level = min(cluster, level.Highest)
	s.level = 0
	for _, session := range s.sessions {
		if session != nil {
			s.level = max(s.level, session.level)
		}
	}
}
