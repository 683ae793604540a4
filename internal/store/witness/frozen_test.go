package witness

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/store/guard"
)

// The expected values come from the code of 9c4be32, and must never be changed.
// If one differs, the proofs of the marks that witnesses hold are taken for forged.
func TestSignedBytesAreFrozen(t *testing.T) {
	mark := guard.Mark{Term: 5, Last: guard.Position{Term: 4, Index: 3}, Roster: 2, Sum: 1}
	for _, c := range []struct{ what, got, want string }{
		{"a term's statement", string(termStatement(mark)), `5`},
		{"an entry's statement", string(entryStatement(mark)), `4 3 2 1`},
	} {
		if c.got != c.want {
			t.Errorf("%s is %s, and was %s", c.what, c.got, c.want)
		}
	}
}
