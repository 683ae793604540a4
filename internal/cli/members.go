package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/kestrel-mobile/perch/api"
)

// PrintMembers prints a table of the control servers and reflectors.
func PrintMembers(w io.Writer, members api.Members) {
	table := NewColumns(w, "NAME", "ROLE", "ADDRESS", "API", "STATE")
	defer table.Flush()
	for _, m := range members.Items {
		if m.State == "joining" {
			m.State += fmt.Sprintf(" (counts once 'perch %s' runs there, and has caught up)", m.Role)
		}
		table.Row(m.Name, m.Role, m.Address, cmp.Or(m.API, "-"), m.State)
	}
}
