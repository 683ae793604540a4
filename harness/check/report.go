package check

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/kestrel-mobile/perch/harness/check/judge"
)

// A Report is the verdict on one scenario, or the sum of several.
type Report struct {
	judge.Verdict
	Dir       string    `json:"dir,omitempty"` // where the record and the logs are, if they were kept
	Scenarios []*Report `json:"scenarios,omitempty"`
}

// sum adds reports up. The stories stay with their scenarios.
func sum(dir string, reports []*Report) *Report {
	total := &Report{Dir: dir, Scenarios: reports, Verdict: judge.Verdict{OK: true, Scenario: fmt.Sprintf("%d scenarios", len(reports))}}
	for _, name := range judge.Promises {
		total.Promises = append(total.Promises, judge.Promise{Name: name})
	}
	for _, r := range reports {
		total.OK, total.Seed, total.Hosts = total.OK && r.OK, max(total.Seed, r.Seed), max(total.Hosts, r.Hosts)
		total.LongestStallMS = max(total.LongestStallMS, r.LongestStallMS)
		total.Stalls = append(total.Stalls, r.Stalls...)
		total.Seconds += r.Seconds
		total.Faults += r.Faults
		total.Attempts += r.Attempts
		total.Changes += r.Changes
		total.Unknown += r.Unknown
		total.Probes += r.Probes
		total.ProbesLost += r.ProbesLost
		total.AwaitedRecords += r.AwaitedRecords
		total.TooFewReflectors += r.TooFewReflectors
		total.SlowInFlood += r.SlowInFlood
		for i, p := range r.Promises {
			total.Promises[i].Checked += p.Checked
			total.Promises[i].UnderFault += p.UnderFault
			total.Promises[i].Violations += p.Violations
		}
	}
	return total
}

// Print writes the report for people: what went wrong, and then the counts.
func (r *Report) Print(w io.Writer) {
	for _, scenario := range r.Scenarios {
		scenario.printStories(w, 1)
	}
	r.printStories(w, 3)

	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "promise\tchecked\tunder a fault\tviolations\t")
	for _, p := range r.Promises {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t\n", p.Name, p.Checked, p.UnderFault, p.Violations)
	}
	table.Flush()
	fmt.Fprintf(w, "\n%d hosts, seed %d, %.0f s, %d faults. %d changes in %d requests; %d writes were never answered.\n",
		r.Hosts, r.Seed, r.Seconds, r.Faults, r.Changes, r.Attempts, r.Unknown)
	fmt.Fprintf(w, "%d probes, of which %d were lost and sent again. The checker's longest stall was %.0f ms.\n",
		r.Probes, r.ProbesLost, r.LongestStallMS)
	for _, stall := range r.Stalls {
		fmt.Fprintf(w, "STALL in %s. That was judged as a pause of every node.\n", stall)
	}
	if r.AwaitedRecords > 0 {
		fmt.Fprintf(w, "KNOWN ISSUE (bug 49): %d writes were refused while a control server was away, and most reflectors had lost their disks.\n", r.AwaitedRecords)
	}
	if r.TooFewReflectors > 0 {
		fmt.Fprintf(w, "KNOWN ISSUE (bug P1): %d writes failed while a control server was away, and too few reflectors could note them.\n", r.TooFewReflectors)
	}
	if r.SlowInFlood > 0 {
		fmt.Fprintf(w, "KNOWN ISSUE (bug 54): in a flood, %d answers took over 5 s from the call, though not from when the request left the client.\n", r.SlowInFlood)
	}
	if r.ClockErrorMS > 0 {
		fmt.Fprintf(w, "Faults were allowed a clock error of %.1f ms. All else was timed by one clock.\n", r.ClockErrorMS)
	}
	if r.Dir != "" {
		fmt.Fprintf(w, "The record is in %s.\n", r.Dir)
	}
	for _, scenario := range r.Scenarios {
		if !scenario.OK {
			fmt.Fprintln(w, scenario.Headline())
		}
	}
	fmt.Fprintln(w, r.Headline())
}

func (r *Report) printStories(w io.Writer, most int) {
	for _, problem := range r.Problems {
		fmt.Fprintf(w, "%s: %s\n\n", r.Scenario, problem)
	}
	for _, p := range r.Promises {
		for _, story := range p.Stories[:min(most, len(p.Stories))] {
			fmt.Fprintf(w, "%s broke %q. %s\n\n", r.Scenario, p.Name, story)
		}
	}
}

// Headline gives the verdict in one line.
func (r *Report) Headline() string {
	if r.OK {
		return "ok    " + r.Scenario
	}
	var wrong []string
	for _, p := range r.Promises {
		if p.Violations > 0 {
			wrong = append(wrong, fmt.Sprintf("%s %d", p.Name, p.Violations))
		}
	}
	if len(r.Problems) > 0 {
		wrong = append(wrong, fmt.Sprintf("other problems %d", len(r.Problems)))
	}
	return strings.TrimSuffix("FAIL  "+r.Scenario+": "+strings.Join(wrong, ", "), ": ")
}

// Forget stops the report from pointing to a record that will not be kept.
func (r *Report) Forget() {
	r.Dir = ""
	for _, scenario := range r.Scenarios {
		scenario.Forget()
	}
}
