package command

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitingShowsOnlyWhenSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var quick, slow strings.Builder
		stopQuick, stopSlow := countSeconds(&quick), countSeconds(&slow)
		time.Sleep(900 * time.Millisecond)
		stopQuick()
		time.Sleep(1200 * time.Millisecond)
		stopSlow()
		if quick.Len() > 0 || !strings.HasSuffix(slow.String(), "2 s\r\r\x1b[K") {
			t.Errorf("a quick command showed %q, and a slow one %q", &quick, &slow)
		}
	})
}
