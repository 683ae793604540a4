package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// memory keeps what a gateway knows across restarts and boots, since the API may be away then.
// The gateway needs it to go on announcing, to ask the others to take it out, and to join again the prefixes that it left.
type memory struct {
	file  string
	owner string // the VM and the prefix: a disk may have been copied from another gateway
	saved []byte // the file's text
}

type memoryFile struct {
	Owner  string
	Tenant tenant
}

// load returns a zero tenant if this gateway has saved none.
func (m *memory) load() (tenant, error) {
	text, err := os.ReadFile(m.file)
	if errors.Is(err, fs.ErrNotExist) {
		return tenant{}, nil
	}
	var f memoryFile
	if err == nil {
		err = json.Unmarshal(text, &f)
	}
	if err != nil {
		return tenant{}, fmt.Errorf("reading %s: %w", m.file, err)
	}
	isWhole := f.Tenant.Places != nil && f.Tenant.Peers != nil && f.Tenant.Foreign != nil
	if f.Owner != m.owner || !isWhole {
		return tenant{}, nil
	}
	m.saved = text
	return f.Tenant, nil
}

func (m *memory) save(t tenant) error {
	text, err := json.Marshal(memoryFile{m.owner, t})
	if err != nil || bytes.Equal(text, m.saved) {
		return err
	}
	if err := replaceFile(m.file, text); err != nil {
		return err
	}
	m.saved = text
	return nil
}

// replaceFile writes a file whole or not at all.
func replaceFile(name string, text []byte) error {
	file, err := os.OpenFile(name+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), name)
}
