package record

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-mobile/perch/internal/input"
)

// The files of a record. Attempts and probes are streams, since half an hour
// of them is millions.
const (
	runFile      = "run.json"
	faultsFile   = "faults.jsonl"
	attemptsFile = "attempts.jsonl.zst"
	probesFile   = "probes.jsonl.zst"
)

// A Writer saves a record as it is made. It is safe for concurrent use, and
// keeps any error for Close.
type Writer struct {
	dir                      string
	faults, attempts, probes *stream
}

// Create starts a record in dir.
func Create(dir string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	faults, err1 := createStream(filepath.Join(dir, faultsFile))
	attempts, err2 := createStream(filepath.Join(dir, attemptsFile))
	probes, err3 := createStream(filepath.Join(dir, probesFile))
	return &Writer{dir, faults, attempts, probes}, errors.Join(err1, err2, err3)
}

// Fault adds a fault.
func (w *Writer) Fault(f Fault) { w.faults.add(f) }

// Attempt adds an attempt.
func (w *Writer) Attempt(a *Attempt) { w.attempts.add(a) }

// Probe adds a probe. Probes must be added in the order in which they were sent.
func (w *Writer) Probe(p *Probe) { w.probes.add(p) }

// Close completes the record.
func (w *Writer) Close(run Run) error {
	text, err := json.MarshalIndent(run, "", "  ")
	return errors.Join(err, w.faults.close(), w.attempts.close(), w.probes.close(),
		os.WriteFile(filepath.Join(w.dir, runFile), append(text, '\n'), 0o644))
}

type stream struct {
	mu      sync.Mutex
	out     io.Writer
	closers []io.Closer // outermost first
	err     error
}

func createStream(path string) (*stream, error) {
	file, err := os.Create(path)
	if err != nil || filepath.Ext(path) != ".zst" {
		return &stream{out: file, closers: []io.Closer{file}}, err
	}
	packer, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	return &stream{out: packer, closers: []io.Closer{packer, file}}, err
}

func (s *stream) add(v any) {
	line, err := json.Marshal(v)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		_, err = s.out.Write(append(line, '\n'))
	}
	s.err = cmp.Or(s.err, err)
}

func (s *stream) close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.closers {
		s.err = cmp.Or(s.err, c.Close())
	}
	return s.err
}

// A Record is all that one run saw.
type Record struct {
	Run
	Faults   []Fault
	Attempts iter.Seq2[*Attempt, error]
	Probes   iter.Seq2[*Probe, error] // in the order in which they were sent
}

// Open reads the record in dir.
func Open(dir string) (*Record, error) {
	r := &Record{
		Attempts: lines[Attempt](filepath.Join(dir, attemptsFile)),
		Probes:   lines[Probe](filepath.Join(dir, probesFile)),
	}
	text, err := os.ReadFile(filepath.Join(dir, runFile))
	if err != nil {
		return nil, fmt.Errorf("%s holds no finished record: %w", dir, err)
	}
	if err := json.Unmarshal(text, &r.Run); err != nil {
		return nil, fmt.Errorf("%s: %w", runFile, err)
	}
	return r, r.AddFaults(filepath.Join(dir, faultsFile))
}

// AddFaults adds the faults in a file of JSON Lines.
func (r *Record) AddFaults(path string) error {
	for f, err := range lines[Fault](path) {
		if err != nil {
			return err
		}
		if f.Begin < r.Began.Add(-farOff) || f.Begin > r.Ended.Add(farOff) {
			return fmt.Errorf("%s: the %s at %d is nowhere near the run, which began at %d: give Unix nanoseconds", path, f.Op, f.Begin, r.Began)
		}
		f.End = max(f.Begin, f.End)
		r.Faults = append(r.Faults, *f)
	}
	return nil
}

// farOff is how far outside a run a fault must be to have a mistaken time: a day.
const farOff = 24 * 3600e9

// lines reads a file of JSON Lines, which may be compressed.
func lines[T any](path string) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		var in io.Reader = file
		if filepath.Ext(path) == ".zst" {
			unpacker, err := zstd.NewReader(file)
			if err != nil {
				yield(nil, err)
				return
			}
			defer unpacker.Close()
			in = unpacker
		}
		scanner := bufio.NewScanner(input.Reader(in))
		scanner.Buffer(nil, 16<<20)
		for n := 1; scanner.Scan(); n++ {
			if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
				continue
			}
			v := new(T)
			if err := json.Unmarshal(scanner.Bytes(), v); err != nil {
				yield(nil, fmt.Errorf("%s, line %d: %w", path, n, err))
				return
			}
			if !yield(v, nil) {
				return
			}
		}
		if err := scanner.Err(); err != nil {
			yield(nil, fmt.Errorf("%s: %w", path, err))
		}
	}
}
