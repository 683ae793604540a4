package traffic

import (
	"context"
	"io"
	"os"
	"os/exec"
	"slices"

	"github.com/kestrel-mobile/perch/harness/lab"
)

// A Successor is a host's next agent, held back just before its start. A lab's
// own restart first looks through every process of the machine, which can take
// most of a second, and so is of no use where the moment matters.
type Successor struct {
	cmd  *exec.Cmd
	gate io.Closer
}

// NewSuccessor prepares one. It ends with ctx, or with the lab. A wrapper is a command that execs the agent.
func NewSuccessor(ctx context.Context, l *lab.Lab, host *lab.Node, wrapper ...string) (*Successor, error) {
	log, err := os.OpenFile(l.LogFile(host), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	program := host.Argv[slices.Index(host.Argv, "--")+1:]
	s := &Successor{cmd: l.Command(ctx, host.Name, slices.Concat([]string{"sh", "-c", `read _; exec "$@"`, "sh"}, wrapper, program)...)}
	s.cmd.Stderr = log
	if s.gate, err = s.cmd.StdinPipe(); err == nil {
		err = s.cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	go s.cmd.Wait()
	return s, nil
}

// Start lets the agent go, and returns its pid.
func (s *Successor) Start() int {
	s.gate.Close()
	return s.cmd.Process.Pid
}
