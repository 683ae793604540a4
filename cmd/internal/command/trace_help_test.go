package command

import (
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
)

func TestTheHelpOfTraceExplainsEveryKindOfRoute(t *testing.T) {
	for _, kind := range []string{api.Exception, api.Owed, api.Marker, api.Vacant} {
		if !strings.Contains(traceCommand().Long, "\n  "+kind+" ") {
			t.Errorf("the help lacks %q", kind)
		}
	}
}
