package workload

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/kestrel-mobile/perch/internal/input"
)

// opFleet is the op of the one line that is no step.
const opFleet Op = "fleet"

// A line is a step, or the fleet, as a file has it.
type line struct {
	Millis *float64 `json:"at,omitempty"`
	Step
	Fleet
}

// ReadFile reads the trace in a file. See Read.
func ReadFile(path string, defaults Fleet) (*Trace, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	t, err := Read(f, defaults)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

// Read reads and validates a trace in JSON Lines. What its fleet line leaves
// out is taken from defaults.
func Read(r io.Reader, defaults Fleet) (*Trace, error) {
	t := &Trace{Fleet: defaults}
	var numbers []int // of the line that each step came from
	in := bufio.NewScanner(input.Reader(r))
	in.Buffer(nil, 1<<20)
	for number := 1; in.Scan(); number++ {
		if len(bytes.TrimSpace(in.Bytes())) == 0 {
			continue
		}
		if err := t.readLine(in.Bytes()); err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		if len(numbers) < len(t.Setup)+len(t.Timed) {
			numbers = append(numbers, number)
		}
	}
	if err := in.Err(); err != nil {
		return nil, err
	}
	if len(numbers) == 0 {
		return nil, errors.New("the trace has no steps")
	}
	if err := t.validate(func(i int) string { return fmt.Sprint("line ", numbers[i]) }); err != nil {
		return nil, err
	}
	t.Add()
	return t, nil
}

func (t *Trace) readLine(text []byte) error {
	var l line
	dec := json.NewDecoder(bytes.NewReader(text))
	dec.DisallowUnknownFields() // a misspelt "one_way" would quietly run another test
	if err := dec.Decode(&l); err != nil {
		return err
	}
	switch {
	case dec.More():
		return errors.New("put each object on a line of its own")
	case l.Op == opFleet && (l.Millis != nil || len(t.Setup)+len(t.Timed) > 0):
		return errors.New(`the fleet line must come first, without "at"`)
	case l.Op == opFleet:
		t.Fleet = l.Fleet.Or(t.Fleet)
	case l.Millis != nil:
		l.At = time.Duration(math.Round(*l.Millis*1000)) * time.Microsecond
		t.Timed = append(t.Timed, l.Step)
	case len(t.Timed) > 0:
		return errors.New(`lines without "at" set the fleet up, and must come before the timed part`)
	default:
		t.Setup = append(t.Setup, l.Step)
	}
	return nil
}

// WriteFile writes the trace to a file. See Write.
func (t *Trace) WriteFile(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(t.Write(f), f.Close())
}

// Write writes the trace in JSON Lines, with times to the microsecond.
func (t *Trace) Write(w io.Writer) error {
	out := bufio.NewWriter(w)
	enc := json.NewEncoder(out)
	// These values always encode, and Flush reports any write that failed.
	_ = enc.Encode(line{Step: Step{Op: opFleet}, Fleet: t.Fleet})
	for _, s := range t.Setup {
		_ = enc.Encode(line{Step: s})
	}
	for _, s := range t.Timed {
		millis := float64(s.At.Microseconds()) / 1000
		_ = enc.Encode(line{Millis: &millis, Step: s})
	}
	return out.Flush()
}
