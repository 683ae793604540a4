package api

import (
	"context"
	"net/url"
	"time"
)

// An EdgeRegistration is what the cluster has saved about an edge. None of it ever changes.
type EdgeRegistration struct {
	Name      string `json:"name"`
	ID        uint32 `json:"id" doc:"The id in the edge's certificate. Never reused."`
	Pod       string `json:"pod" doc:"The pod whose hosts it carries."`
	Reflector string `json:"reflector" doc:"The one reflector to which it carries them."`
	Address   string `json:"address" doc:"Where hosts reach it."`

	// NotConverged is set by the client, for 202: the change is saved, but the wait for it ran out.
	NotConverged bool `json:"-"`
}

// An Edge carries the sessions of one pod's hosts to one reflector.
type Edge struct {
	EdgeRegistration
	State    string    `json:"state" enum:"up,down,unknown" doc:"Up while it has a trunk to its reflector. Unknown if this server does not hear that reflector."`
	Sessions int       `json:"sessions" doc:"The hosts that it carries now."`
	Expires  time.Time `json:"expires,omitzero" doc:"When its certificate ends, if it is up."`
	Program
}

// A Pod is a group of hosts that reach the reflectors through edges. It exists while it has an edge or a host.
type Pod struct {
	Name    string   `json:"name"`
	Hosts   int      `json:"hosts"`
	Direct  int      `json:"direct" doc:"Hosts that have fallen back: they have a direct session with a reflector for which the pod has an edge."`
	Edges   []Edge   `json:"edges"`
	Lacking []string `json:"lacking,omitempty" doc:"Reflectors for which the pod has no edge."`
}

// Pods returns every pod, by name. It needs no majority.
func (c *Client) Pods(ctx context.Context) ([]Pod, error) { return list[Pod](ctx, c, "/v1/pods") }

// Pod returns one pod.
func (c *Client) Pod(ctx context.Context, name string) (Pod, error) {
	return get[Pod](ctx, c, request{path: "/v1/pods/" + url.PathEscape(name)})
}

// Edges returns every edge, by name. It needs no majority.
func (c *Client) Edges(ctx context.Context) ([]Edge, error) { return list[Edge](ctx, c, "/v1/edges") }

// Edge returns one edge.
func (c *Client) Edge(ctx context.Context, name string) (Edge, error) {
	return get[Edge](ctx, c, request{path: edgePath(name)})
}

// SetPod puts a host in a pod, or with an empty name in none. To do so for many, send SetPod ops in a Batch.
func (c *Client) SetPod(ctx context.Context, host, pod string) (Registration, error) {
	r, err := c.Do(ctx, Op{Verb: SetPod, Host: host, Pod: pod})
	return value(r.Host), err
}

// DeleteEdge removes an edge, and locks it out.
func (c *Client) DeleteEdge(ctx context.Context, name string) (EdgeRegistration, error) {
	r, err := c.Do(ctx, Op{Verb: DeleteEdge, Edge: name})
	return value(r.Edge), err
}

func edgePath(name string) string { return "/v1/edges/" + url.PathEscape(name) }
