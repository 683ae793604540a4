package api

import (
	"context"
	"crypto/rand"
	"net/http"
	"time"
)

// Version is a control server's release, and its cluster's level.
type Version struct {
	Version string `json:"version" doc:"The release of the server that answers."`
	Level   int    `json:"level" doc:"The cluster's level, which says what features it has."`

	// NotConverged is set by the client, for 202: the change is saved, but the wait for it ran out.
	NotConverged bool `json:"-"`
}

// Version returns the cluster's level, and the release of the server that answers.
func (c *Client) Version(ctx context.Context) (Version, error) {
	return get[Version](ctx, c, request{path: "/v1/version"})
}

// FinishUpgrade raises the cluster to the highest level that the answering server knows. No node can go back
// to an older release afterwards. It fails with CodeNodeTooOld unless every node can follow. A repeat is harmless.
func (c *Client) FinishUpgrade(ctx context.Context) (version Version, err error) {
	// The server may wait for a silent node before it refuses. A second attempt meanwhile would leave the refusal in doubt.
	const waitsForNodes = 4 * time.Second
	status, err := c.write(ctx, request{method: http.MethodPost, path: "/v1/upgrade/finish", key: rand.Text(), paced: waitsForNodes}, &version)
	version.NotConverged = status == http.StatusAccepted
	return version, err
}
