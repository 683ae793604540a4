package libvirt

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/kestrel-mobile/perch/internal/node"
)

const (
	domainFilePrefix = "domain-"
	startedFile      = "started" // empty; it says that the service has run on this host
)

// A memory keeps each domain's records, in a file of its own. If the disk fails, it keeps them for as long as the service runs.
// It is safe for concurrent use, by one goroutine for each domain.
type memory struct {
	dir    string
	log    *slog.Logger
	warned sync.Once

	mu         sync.Mutex
	texts      map[virt.UUID][]byte
	departures []departure // oldest first
}

type savedDomain struct {
	Name    string
	Records []*record
}

func openMemory(dir string, log *slog.Logger) *memory {
	m := &memory{dir: dir, log: log, texts: map[virt.UUID][]byte{}, departures: readDepartures(dir)}
	m.warnOf(node.Writable(dir, "--node-dir"))
	files, _ := os.ReadDir(dir) // Writable has reported any failure
	for _, file := range files {
		digits, isDomain := strings.CutPrefix(file.Name(), domainFilePrefix)
		id, err := hex.DecodeString(digits)
		if !isDomain || err != nil || len(id) != len(virt.UUID{}) {
			continue
		}
		m.texts[virt.UUID(id)], err = os.ReadFile(filepath.Join(dir, file.Name()))
		m.warnOf(err)
	}
	return m
}

// noteStart reports whether the service has never run on this host.
func (m *memory) noteStart() (first bool) {
	path := filepath.Join(m.dir, startedFile)
	if _, err := os.Stat(path); err == nil {
		return false
	}
	m.warnOf(node.WriteFile(path, nil))
	return true
}

// domains returns every domain that has records.
func (m *memory) domains() (all []virt.Domain) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, text := range m.texts {
		all = append(all, virt.Domain{UUID: id, Name: decodeDomain(text).Name})
	}
	return all
}

func (m *memory) load(id virt.UUID) []*record {
	m.mu.Lock()
	defer m.mu.Unlock()
	return decodeDomain(m.texts[id]).Records
}

// decodeDomain takes a file that a loss of power has torn for an empty one.
func decodeDomain(text []byte) (d savedDomain) {
	if json.Unmarshal(text, &d) != nil {
		return savedDomain{}
	}
	return d
}

// save does not sync. A guest that has migrated here waits for it, and a loss of power ends every domain anyway.
func (m *memory) save(domain virt.Domain, records []*record) {
	var text []byte
	if len(records) > 0 {
		text, _ = json.Marshal(savedDomain{domain.Name, records}) // it has only strings and numbers
	}
	m.mu.Lock()
	old, had := m.texts[domain.UUID]
	if text == nil {
		delete(m.texts, domain.UUID)
	} else {
		m.texts[domain.UUID] = text
	}
	m.mu.Unlock()

	path := filepath.Join(m.dir, domainFilePrefix+hex.EncodeToString(domain.UUID[:]))
	if text == nil && had {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			m.warnOf(err)
		}
	} else if !bytes.Equal(text, old) {
		m.warnOf(node.ReplaceFile(path, text))
	}
}

func (m *memory) warnOf(err error) {
	if err != nil {
		m.warned.Do(func() {
			m.log.Warn("cannot keep the records of domains on disk, so after a restart this service will not know what it has missed", "error", err)
		})
	}
}
