package cli

import (
	"cmp"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/kestrel-mobile/perch/api"
)

// PrintMembers prints a table of the control servers and reflectors.
func PrintMembers(w io.Writer, members api.Members) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "NAME\tROLE\tADDRESS\tAPI\tSTATE")
	for _, m := range members.Items {
		if m.State == "joining" {
			m.State += fmt.Sprintf(" (counts once 'perch %s' runs there, and has caught up)", m.Role)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", m.Name, m.Role, m.Address, cmp.Or(m.API, "-"), m.State)
	}
}
