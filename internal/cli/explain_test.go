package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
)

func TestAWriteInDoubtIsNotCalledUnsaved(t *testing.T) {
	refusal := &api.Problem{Status: 503, Code: api.CodeNoMajority, Detail: "not saved"}
	said := new(Cluster).Explain(fmt.Errorf("%w: %w", api.ErrUnknown, refusal)).Error()
	if strings.Contains(said, "not saved") || !strings.Contains(said, "may or may not") || !strings.Contains(said, "perch status") {
		t.Errorf("it says %q", said)
	}
}
