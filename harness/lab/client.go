package lab

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// electionLimit is how long Leader waits for there to be one.
const electionLimit = 10 * time.Second

// Client returns a new client of the lab's API, as its admin.
func (l *Lab) Client() (*api.Client, error) {
	return api.New(api.Config{Servers: l.API, CAFile: l.CA, Token: l.Token})
}

// Leader returns the control server that a majority of them follow, and that
// says so itself. So it is not fooled by one that was deposed and does not know
// it yet, nor by followers that have yet to miss a dead one.
func (l *Lab) Leader(ctx context.Context) (*Node, error) {
	client, err := l.Client()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeoutCause(ctx, electionLimit,
		errors.New("no control server leads a majority; name a node, or bring more control servers back"))
	defer cancel()
	for ; ctx.Err() == nil; sleep(ctx, 50*time.Millisecond) {
		if name := askForLeader(ctx, client, len(l.API)); name != "" {
			if node := l.Node(name); node != nil {
				return node, nil
			}
			return nil, fmt.Errorf("the leader is %s, which is not on this machine", name)
		}
	}
	return nil, context.Cause(ctx)
}

// askForLeader returns as soon as it can, since a paused server never answers.
func askForLeader(ctx context.Context, client *api.Client, servers int) string {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	answers := make(chan api.Status, servers)
	for server := range servers {
		asking.Go(func() {
			status, _ := client.On(server).Status(ctx) // silence is a vote for nobody
			answers <- status
		})
	}
	followers, claims := make(map[string]int), make(map[string]bool)
	for range servers {
		status := <-answers
		followers[status.Leader]++
		claims[status.Server] = status.Server == status.Leader
		if status.Leader != "" && claims[status.Leader] && followers[status.Leader] > servers/2 {
			return status.Leader
		}
	}
	return ""
}
