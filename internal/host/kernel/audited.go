package kernel

import (
	"errors"
	"fmt"

	"github.com/cilium/ebpf"

	"github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
)

// entriesAtOnce is how many entries of a map are read in one system call, and so how many one audit compares.
const entriesAtOnce = 256

// An audited map is an eBPF map with a copy of what it should hold. Linux sends
// no notice when another program changes a map, so the two are compared a part at a time.
type audited[K, V comparable] struct {
	kernel  bpfgen.Map[K, V]
	entries map[K]V
	cursor  ebpf.MapBatchCursor // where the next audit begins
}

type anyAudited interface{ drifted() bool }

func audit[K, V comparable](m bpfgen.Map[K, V]) *audited[K, V] {
	return &audited[K, V]{kernel: m, entries: map[K]V{}}
}

// load takes the copy from the kernel.
func (m *audited[K, V]) load() error {
	clear(m.entries)
	return each(m.kernel, func(key K, value V) { m.entries[key] = value })
}

// put writes an entry, unless it is there.
func (m *audited[K, V]) put(key K, value V) error {
	if had, ok := m.entries[key]; ok && had == value {
		return nil
	}
	return m.putAll([]K{key}, []V{value})
}

// putAll takes one system call. If it fails, some entries may have been written that the copy lacks.
func (m *audited[K, V]) putAll(keys []K, values []V) error {
	if _, err := m.kernel.BatchUpdate(keys, values, nil); err != nil {
		return fmt.Errorf("%v: %w", m.kernel, err)
	}
	for i, key := range keys {
		m.entries[key] = values[i]
	}
	return nil
}

// remove deletes those of the keys that the map has.
func (m *audited[K, V]) remove(keys ...K) error {
	for _, key := range keys {
		if err := remove(m.kernel, key); err != nil {
			return err
		}
		delete(m.entries, key)
	}
	return nil
}

// sweep reads the whole map, deletes some entries, and reports whether there were any.
func (m *audited[K, V]) sweep(doomed func(K, V) bool) (bool, error) {
	if err := m.load(); err != nil {
		return false, err
	}
	var keys []K
	for key, value := range m.entries {
		if doomed(key, value) {
			keys = append(keys, key)
		}
	}
	return len(keys) > 0, m.remove(keys...)
}

// drifted compares the next of the kernel's entries with the copy, and as many of the copy's, from a random start, with the kernel.
func (m *audited[K, V]) drifted() (drift bool) {
	more, err := nextBatch(m.kernel, &m.cursor, func(key K, value V) {
		want, ok := m.entries[key]
		drift = drift || !ok || value != want
	})
	if !more {
		m.cursor = ebpf.MapBatchCursor{}
	}
	compared := 0
	for key, want := range m.entries {
		var value V
		drift = drift || m.kernel.Lookup(&key, &value) != nil || value != want
		if compared++; compared == entriesAtOnce {
			break
		}
	}
	return drift || err != nil
}

// remove deletes a key, if a map has it.
func remove[K, V any](m bpfgen.Map[K, V], key K) error {
	if err := m.Delete(&key); err != nil && !errors.Is(err, ebpf.ErrKeyNotExist) {
		return fmt.Errorf("%v: %w", m, err)
	}
	return nil
}

// each calls do with every entry of a map.
func each[K, V any](m bpfgen.Map[K, V], do func(K, V)) error {
	for cursor := new(ebpf.MapBatchCursor); ; {
		if more, err := nextBatch(m, cursor, do); !more {
			return err
		}
	}
}

func nextBatch[K, V any](m bpfgen.Map[K, V], cursor *ebpf.MapBatchCursor, do func(K, V)) (more bool, err error) {
	size := min(entriesAtOnce, m.MaxEntries())
	keys, values := make([]K, size), make([]V, size)
	n, err := m.BatchLookup(cursor, keys, values, nil)
	for i := range n {
		do(keys[i], values[i])
	}
	if errors.Is(err, ebpf.ErrKeyNotExist) { // that was the last batch
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("%v: %w", m, err)
	}
	return true, nil
}
