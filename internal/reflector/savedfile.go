package reflector

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
)

// A savedFile keeps the latest of a value that helps the next start, and that the reflector can do without.
type savedFile[T any] struct {
	path   string
	rest   time.Duration // the least time between two writes
	encode func(T) []byte
	decode func([]byte) (T, error)
	logger *slog.Logger

	pending chan T // holds one
	written string
	failing bool
}

// load returns the zero value if there is no good file.
func (f *savedFile[T]) load() (none T) {
	data, err := os.ReadFile(f.path)
	if err == nil {
		var value T
		if value, err = f.decode(data); err == nil {
			return value
		}
	}
	if !errors.Is(err, os.ErrNotExist) {
		f.logger.Warn("doing without a saved file, which will be replaced", "file", f.path, "err", err)
	}
	return none
}

// save never waits, provided that only one goroutine calls it.
func (f *savedFile[T]) save(value T) {
	select {
	case <-f.pending:
	default:
	}
	f.pending <- value
}

// run writes what is saved, until ctx ends.
func (f *savedFile[T]) run(ctx context.Context) {
	for {
		select {
		case value := <-f.pending:
			if !f.write(value) {
				continue
			}
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(f.rest):
		case <-ctx.Done():
			return
		}
	}
}

// runAndFlush is run, and then writes what that has left.
func (f *savedFile[T]) runAndFlush(ctx context.Context) {
	f.run(ctx)
	select {
	case value := <-f.pending:
		f.write(value)
	default:
	}
}

// write reports false if the file has the value already.
func (f *savedFile[T]) write(value T) bool {
	data := f.encode(value)
	if string(data) == f.written {
		return false
	}
	err := node.WriteFile(f.path, data)
	if err == nil {
		f.written = string(data)
	} else if !f.failing {
		f.logger.Error("cannot save a file: see to the data directory", "file", f.path, "err", err)
	}
	f.failing = err != nil
	return true
}
