package auth

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/node"
)

// This file has the tokens that a server knows from its node directory.

// ReadFirstToken returns the hash in a node directory, or zero if it has none.
func ReadFirstToken(dir string) (intent.Hash, error) {
	path := filepath.Join(dir, node.FirstTokenFile)
	text, err := input.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return intent.Hash{}, nil
	} else if err != nil {
		return intent.Hash{}, err
	}
	hash, ok := intent.ParseHash(strings.TrimSpace(string(text)))
	if !ok {
		return hash, fmt.Errorf("%s must hold a token's SHA-256 in hex: delete it, or have 'perch token recover' write it anew", path)
	}
	return hash, nil
}

// SeedFirstToken puts the node directory's token into the state, where admins can see and
// revoke it. A write by that token does the same on its way, so no write waits for this.
func (a *Authenticator) SeedFirstToken(ctx context.Context) error {
	first := a.first
	if first == (intent.Hash{}) || a.replica.Machine.Keyring().Find(first) != nil {
		return nil
	}
	_, err := a.replica.Propose(ctx, intent.Command{At: time.Now(), By: first, Seed: true})
	return err
}

// loadCachedTokens returns the tokens that this server last knew, or nil. A server
// that restarts without a majority cannot replay its log, and may have an old
// disk or none. Without these it would know no recent token and no recent
// revocation, just when an operator needs its status most. They count only until
// it has caught up, and never decide a write.
func loadCachedTokens(dir string, logger *slog.Logger) *intent.Keyring {
	data, err := os.ReadFile(filepath.Join(dir, node.TokensFile))
	if err == nil {
		var keyring *intent.Keyring
		if keyring, err = intent.DecodeKeyring(data); err == nil {
			return keyring
		}
	}
	if !errors.Is(err, os.ErrNotExist) {
		logger.Warn("doing without the saved tokens until this server has caught up", "file", node.TokensFile, "err", err)
	}
	return nil
}

// Run seeds the first token, and keeps the cache of tokens in the node directory up to date, until ctx ends.
func (a *Authenticator) Run(ctx context.Context) {
	var saved *intent.Keyring
	wake.Every(ctx, 250*time.Millisecond, func() {
		ctx, cancel := context.WithTimeout(ctx, replica.RequestLimit)
		defer cancel()
		if !a.replica.CaughtUp() && a.replica.Barrier(ctx) != nil || a.SeedFirstToken(ctx) != nil {
			return // until there is a majority
		}
		if keyring := a.replica.Machine.Keyring(); keyring != saved {
			saved = keyring
			if err := node.WriteFile(filepath.Join(a.node.Path, node.TokensFile), keyring.Encode()); err != nil {
				a.logger.Warn("could not save the tokens: after a restart, new ones will need a majority", "err", err)
			}
		}
	})
}
