package hypervisor

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// JournalFile, in the lab's directory, holds an Event on each line.
const JournalFile = "ports.jsonl"

// What a port can do.
const (
	Left    = "left"    // At is just before it was taken from the host
	Arrived = "arrived" // At is just after it came up there
)

// An Event is a port's coming or going. From a Left to the next Arrived, no
// data plane could have delivered a packet.
type Event struct {
	At    time.Time `json:"at"`
	Event string    `json:"event"`
	VM    string    `json:"vm"` // TENANT/VM
	Port  string    `json:"port"`
	Host  string    `json:"host"`
	Seq   uint64    `json:"seq"` // of the change that it obeyed
}

type journal struct{ file *os.File }

func createJournal(dir string) (*journal, error) {
	file, err := os.OpenFile(filepath.Join(dir, JournalFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	return &journal{file}, err
}

func (j *journal) note(at time.Time, event string, vm api.VM, host string) {
	// A full disk must not stop the VMs.
	_ = json.NewEncoder(j.file).Encode(Event{at, event, nameOf(vm), vm.Port, host, vm.Seq})
}

func (j *journal) close() { j.file.Close() }

// ReadJournal returns the events of the lab in dir, each port's in order.
func ReadJournal(dir string) ([]Event, error) {
	data, err := os.ReadFile(filepath.Join(dir, JournalFile))
	if err != nil {
		return nil, err
	}
	var events []Event
	for line := range bytes.Lines(data[:bytes.LastIndexByte(data, '\n')+1]) { // the last may be half written
		var event Event
		if err := json.Unmarshal(line, &event); err != nil {
			return nil, err
		}
		events = append(events, event)
	}
	return events, nil
}
