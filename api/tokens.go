package api

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"net/url"
	"time"
)

// A Role says what a token may do.
type Role string

// The roles.
const (
	Admin     Role = "admin"  // anything
	Reader    Role = "reader" // read about the cluster and every tenant
	OneTenant Role = "tenant" // read one tenant, and change its VMs, prefixes, groups and DHCP settings
	OneHost   Role = "host"   // read, move onto one host and park there the VMs that it has, or whose tickets it shows
	Invited   Role = "join"   // join a node to the cluster, and nothing else
)

// A Grant asks for a token. The secret is made by whoever asks, so it is in no
// answer that could be lost, and the request is safe to send again.
type Grant struct {
	Role       Role   `json:"role" enum:"admin,reader,tenant,host,join"`
	Tenant     string `json:"tenant,omitempty" doc:"For the role tenant: which one."`
	Joins      string `json:"joins,omitempty" doc:"For the role join: control, reflector, edge or host."`
	Node       string `json:"node,omitempty" minLength:"1" doc:"For the role host: which one. For the role join: the only name that may join."`
	Pod        string `json:"pod,omitempty" minLength:"1" doc:"For the role join: an edge's pod, or the pod that new hosts are put in."`
	Reflector  string `json:"reflector,omitempty" minLength:"1" doc:"For the role join: the reflector that an edge is to serve."`
	TTLSeconds uint32 `json:"ttl_seconds,omitempty" minimum:"1" doc:"How long the token lasts. For ever if absent, which the role join may not be."`
	SHA256     string `json:"sha256" doc:"The SHA-256, in hex, of a long random secret. The secret is what a client sends as its token."`
}

// A Token is all that the cluster tells of a token.
type Token struct {
	Name      string    `json:"name"`
	Role      Role      `json:"role"`
	Tenant    string    `json:"tenant,omitempty"`
	Joins     string    `json:"joins,omitempty"`
	Node      string    `json:"node,omitempty"`
	Pod       string    `json:"pod,omitempty"`
	Reflector string    `json:"reflector,omitempty"`
	Created   time.Time `json:"created"`
	CreatedBy string    `json:"created_by,omitempty" doc:"Absent if it came from a control server's node directory."`
	Expires   time.Time `json:"expires,omitzero"`
	Revoked   time.Time `json:"revoked,omitzero"`
	RevokedBy string    `json:"revoked_by,omitempty"`
}

// Good reports whether the token is neither revoked nor expired.
func (t *Token) Good(now time.Time) bool {
	return t.Revoked.IsZero() && (t.Expires.IsZero() || now.Before(t.Expires))
}

// NewSecret returns a secret of 128 random bits, with a prefix that a scanner for leaks can look for.
func NewSecret() string { return "perch_" + rand.Text() }

// HashSecret returns all that a cluster keeps of a secret.
func HashSecret(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:])
}

// CreateToken creates a token, and returns its secret, which nothing can show again.
// It fills in the grant's SHA256.
func (c *Client) CreateToken(ctx context.Context, name string, grant Grant) (token Token, secret string, err error) {
	secret = NewSecret()
	grant.SHA256 = HashSecret(secret)
	body, _ := json.Marshal(grant) // strings and numbers always encode
	_, err = c.call(ctx, request{method: http.MethodPut, path: tokenPath(name), body: body}, &token)
	return token, secret, err
}

// RevokeToken ends a token for good.
func (c *Client) RevokeToken(ctx context.Context, name string) (token Token, err error) {
	_, err = c.call(ctx, request{method: http.MethodDelete, path: tokenPath(name), key: rand.Text()}, &token)
	return token, err
}

// Tokens returns every token that is good, invitations too, by name.
func (c *Client) Tokens(ctx context.Context) ([]Token, error) {
	return list[Token](ctx, c, "/v1/tokens")
}

func tokenPath(name string) string { return "/v1/tokens/" + url.PathEscape(name) }
