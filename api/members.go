package api

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
)

// Member is a control server or a reflector.
type Member struct {
	Name    string `json:"name"`
	Role    string `json:"role" enum:"control,reflector"`
	ID      uint32 `json:"id"`
	Address string `json:"address" doc:"Where other nodes reach it."`
	API     string `json:"api,omitempty" doc:"Where clients reach a control server."`
	State   string `json:"state" enum:"joining,entering,full,leaving,removed" doc:"One that is joining has yet to run and catch up, and counts for nothing."`
	Program
}

// Members is the roster, as the server that answers has it.
type Members struct {
	Version uint64   `json:"version" doc:"Rises with every change."`
	Items   []Member `json:"items"`
}

// Members lists the control servers and reflectors. It needs no majority.
func (c *Client) Members(ctx context.Context) (Members, error) {
	return get[Members](ctx, c, request{path: "/v1/members"})
}

// RemoveMember takes a control server or a reflector out of the cluster for
// good, whether or not it runs. A repeat is harmless.
func (c *Client) RemoveMember(ctx context.Context, name string) (member Member, err error) {
	_, err = c.call(ctx, request{method: http.MethodDelete, path: "/v1/members/" + url.PathEscape(name), key: rand.Text()}, &member)
	return member, err
}
