package writes

import (
	"bytes"
	"context"
	"encoding/gob"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A wait needs the state that its write has made. A server whose disk is full or hangs never gets that, so the leader waits in its place.

// applyPatience is how long a server gives itself to apply a write that the log has answered.
const applyPatience = 500 * time.Millisecond

// A peerWait has an encoded command with the ops, and its encoded reply.
type peerWait struct{ Command, Reply []byte }

// isLeftBehind reports whether this server fails to apply a seq in time.
func (w *Writer) isLeftBehind(ctx context.Context, seq route.Seq) bool {
	limited, cancel := context.WithTimeout(ctx, applyPatience)
	defer cancel()
	return !w.machine.Await(limited, seq) && ctx.Err() == nil
}

func (w *Writer) awaitAtLeader(ctx context.Context, ops []api.Op, reply intent.Reply) (converged bool, _ error) {
	var cmd intent.Command
	for _, op := range ops {
		cmd.Ops = append(cmd.Ops, intent.Op{Op: op})
	}
	var what bytes.Buffer
	if err := gob.NewEncoder(&what).Encode(peerWait{cmd.Encode(), reply.Encode()}); err != nil {
		return false, err
	}
	return w.replica.Log.AwaitAtLeader(ctx, what.Bytes())
}

// AwaitForPeer is AwaitConverged for another server's write.
func (w *Writer) AwaitForPeer(ctx context.Context, what []byte) bool {
	var wait peerWait
	if gob.NewDecoder(bytes.NewReader(what)).Decode(&wait) != nil {
		return false
	}
	cmd, badCommand := intent.DecodeCommand(wait.Command)
	reply, badReply := intent.DecodeReply(wait.Reply)
	if badCommand != nil || badReply != nil || len(reply.Results) > len(cmd.Ops) {
		return false
	}
	ops := make([]api.Op, len(cmd.Ops))
	for i, op := range cmd.Ops {
		ops[i] = op.Op
	}
	return w.awaitHere(ctx, ops, reply)
}
