// Package renew keeps certificates from expiring.
//
// A node keeps its key for good, so a renewal is only "sign this certificate
// again". The answer is of no use to anyone else, and the node checks it, so it
// can pass through hands that are not trusted: a host asks a reflector, and that
// asks a control server. It has a connection of its own, and touches no session.
package renew

import (
	"context"
	"crypto/x509"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
)

// A Signer returns a certificate like the given one, but newer.
type Signer func(context.Context, *x509.Certificate) (*x509.Certificate, error)

// Keep renews a node's certificate whenever that is due, until ctx ends.
func Keep(ctx context.Context, dir *node.Dir, sign Signer, log *slog.Logger) {
	for {
		cert := dir.Certificate().Leaf
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause(cert.NotAfter.Sub(dir.RenewAt()))):
		}
		if dir.Unsaved() {
			_ = dir.SaveCertificate(dir.Expires()) // the first failure was logged, and status shows the rest
		}
		if time.Now().Before(dir.RenewAt()) {
			continue
		}
		switch err := Now(ctx, dir, sign, log); {
		case err == nil || ctx.Err() != nil:
		case dir.Expired() != nil:
			log.Error("no new session will open", "err", dir.Expired())
		default:
			log.Warn("could not renew the certificate; still trying", "expires", cert.NotAfter, "err", err)
		}
	}
}

// pause returns how long to sleep between looks at the clock, given the time
// that there is to renew in. It spreads out a fleet that joined all at once.
func pause(window time.Duration) time.Duration {
	mean := min(max(window/16, 100*time.Millisecond), 10*time.Minute)
	return mean/2 + rand.N(mean)
}

// Now renews a node's certificate once.
func Now(ctx context.Context, dir *node.Dir, sign Signer, log *slog.Logger) error {
	cert, err := sign(ctx, dir.Certificate().Leaf)
	if err != nil {
		return err
	}
	oldEnds := dir.Expires()
	if err := dir.Replace(cert); err != nil {
		return err
	}
	log.Info("renewed the certificate", "expires", cert.NotAfter)
	if err := dir.SaveCertificate(oldEnds); err != nil {
		log.Error("the new certificate is in use, but a restart would lose it: let this process write in its node directory", "err", err)
	}
	return nil
}
