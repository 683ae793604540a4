package expiry

import (
	"testing"
	"time"
)

func TestReleasesHurryOnlyAsTheyFallBehind(t *testing.T) {
	due := time.Now()
	for overdue, want := range map[time.Duration]uint32{
		-time.Second:     0,
		time.Second:      minRelease,
		70 * time.Second: 4 * minRelease,
		time.Hour:        maxRelease,
	} {
		if got := releaseStep(due.Add(-overdue).Before, due, 30*time.Second); got != want {
			t.Errorf("with the oldest marker %v overdue the step is %d; want %d", overdue, got, want)
		}
	}
}
