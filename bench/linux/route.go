package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/traffic"
)

// awaitFate sends packets to a VM, and returns when the first of them had a fate.
func awaitFate(ctx context.Context, from *traffic.Tracer, to api.VM, want string) (time.Time, error) {
	var failure error
	at, err := await(ctx, fmt.Sprintf("a packet for %s had the fate %q", traffic.Name(to), want), 250*time.Microsecond, func() bool {
		fates, err := from.Fates(to.Address)
		failure = err
		return err != nil || fates[to.Address] == want
	})
	return at, errors.Join(err, failure)
}

// awaitRoute returns when the subject tunnels the anchor's packets for a VM to that VM's host.
func (f *fleet) awaitRoute(ctx context.Context, to api.VM) (time.Time, error) {
	return awaitFate(ctx, f.tracer, to, traffic.Tunnelled(f.tenant, f.Node(to.Host).IP))
}

// awaitWiring returns when a VM's port passes packets. The caller must close the Tracer.
func (f *fleet) awaitWiring(ctx context.Context, tenant uint32, vm api.VM) (*traffic.Tracer, time.Time, error) {
	tracer, err := traffic.NewTracer(ctx, f.Lab, tenant, vm)
	if err != nil {
		return nil, time.Time{}, err
	}
	tracer.Wait = 0
	at, err := awaitFate(ctx, tracer, vm, "port "+vm.Port)
	if err != nil {
		tracer.Close()
		return nil, time.Time{}, err
	}
	return tracer, at, nil
}
