package store

import (
	"slices"
	"testing"
	"time"
)

func TestANewReflectorNeedsConsentIfNoOtherIsInReach(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.kill("r1")
	c.invite("r2")
	c.enlist("r2")
	_, followers := c.roles()
	server := followers[0]
	c.until("r2 awaits consent", func() bool { return slices.Equal(c.node(server).AwaitsConsent(), []string{"r2"}) })
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(watchEvery) {
		if _, err := c.propose(server, "too early"); err == nil {
			t.Fatal("a write was confirmed with a reflector that nobody has consented to")
		}
	}
	if err := Override(c.Context(), c.path(server)); err != nil {
		t.Fatal(err)
	}
	c.write(server, "after")
	c.expect("first", c.controls...)
	if epoch := EpochOf(c.rosterOf(server).Version); epoch != 0 {
		t.Errorf("the consent has begun epoch %d", epoch)
	}
}
