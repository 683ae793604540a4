package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/traffic"
	"github.com/kestrel-mobile/perch/harness/workload"
)

// subject is the one host with a real agent. The others are stand-ins.
const subject = "host-1"

// A fleet is a site that is filled with VMs.
type fleet struct {
	*site
	generator      *workload.Generator
	replayer       *workload.Replayer
	saved, refused atomic.Int64
	anchor         api.VM          // on the subject, in the largest tenant; the generator does not know of it
	tenant         uint32          // the id of the anchor's tenant
	tracer         *traffic.Tracer // sends from the anchor
}

func measureScale(ctx context.Context) error {
	s, err := newSite(ctx, lab.Options{Hosts: *hosts, LinuxHosts: 1, Progress: os.Stderr})
	if err != nil {
		return err
	}
	defer s.Down()
	f := &fleet{site: s}
	for _, stage := range []func(context.Context) error{f.fill, f.describe, f.steady, f.arrivals, f.restarts, f.describe, f.audit} {
		if err := stage(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (f *fleet) fill(ctx context.Context) error {
	f.generator = workload.NewGenerator(workload.Population{Fleet: workload.Fleet{Hosts: *hosts}, Seed: 1, Aged: true})
	f.replayer = workload.NewReplayer(workload.Options{Client: f.api, OnWrite: func(w workload.Write) {
		if w.Err == nil {
			f.saved.Add(1)
		} else {
			f.refused.Add(1)
		}
	}})
	steps, err := f.generator.Fill()
	if err == nil {
		err = f.replayer.Setup(ctx, steps)
	}
	if err != nil {
		return err
	}
	change, err := f.api.Converged().Start(ctx, workload.TenantName(1), "anchor", subject)
	f.anchor = change.VM
	if err != nil {
		return err
	}
	tenant, err := f.api.Tenant(ctx, f.anchor.Tenant)
	if err != nil {
		return err
	}
	f.tenant = tenant.ID
	f.tracer, _, err = f.awaitWiring(ctx, f.tenant, f.anchor)
	time.Sleep(5 * time.Second)
	return err
}

func (f *fleet) describe(ctx context.Context) error {
	status, err1 := f.api.Status(ctx)
	table, err2 := f.api.Summary(ctx, subject)
	routes, err3 := f.run(ctx, subject, "%s/perch-host --show | grep -e ' via ' -e ' drop$'", *bin)
	memory, err4 := f.PrivateMemory(f.Node(subject))
	standIn, err5 := f.PrivateMemory(f.Hosts()[1])
	tenants := map[uint32]bool{}
	for _, vm := range table.VMs {
		tenants[vm.TenantID] = true
	}
	fmt.Printf("%d VMs on %d hosts, %d exceptions, %d markers; the agent has %d VMs of %d tenants, %d kernel routes, and %.1f MiB (a stand-in: %.1f)\n",
		status.VMs, status.Hosts.Up, table.Exceptions, table.Markers, len(table.VMs), len(tenants),
		strings.Count(routes, "\n"), float64(memory)/(1<<20), float64(standIn)/(1<<20))
	return errors.Join(err1, err2, err3, err4, err5)
}

// underLoad runs a measurement for as long as the generated load lasts.
func (f *fleet) underLoad(ctx context.Context, length time.Duration, measure func(until time.Time) error) error {
	steps := f.generator.Load(workload.Load{Rate: *rate, Duration: length})
	began, saved, refused := time.Now(), f.saved.Load(), f.refused.Load()
	var group errgroup.Group
	group.Go(func() error { return f.replayer.Play(ctx, began, steps) })
	group.Go(func() error { return measure(began.Add(length)) })
	err := group.Wait()
	fmt.Printf("  (meanwhile: %d changes saved and %d refused in %.1f s)\n", f.saved.Load()-saved, f.refused.Load()-refused, time.Since(began).Seconds())
	return err
}

// steady moves a VM between stand-ins, and times each move until the subject's kernel has it.
func (f *fleet) steady(ctx context.Context) error {
	if _, err := f.api.Start(ctx, f.anchor.Tenant, "mover", "host-2"); err != nil {
		return err
	}
	return f.underLoad(ctx, *length, func(until time.Time) error {
		var fromRequest, fromAnswer []time.Duration
		began := time.Now()
		before, err := f.CPU(f.Node(subject))
		for i := 0; err == nil && time.Now().Before(until); i++ {
			sent, host := time.Now(), workload.HostName(3+i%(*hosts-2))
			change, err := f.api.Move(ctx, f.anchor.Tenant, "mover", host)
			if err != nil {
				return err
			}
			answered := time.Now()
			applied, err := f.awaitRoute(ctx, change.VM)
			if err != nil {
				return err
			}
			fromRequest, fromAnswer = append(fromRequest, applied.Sub(sent)), append(fromAnswer, applied.Sub(answered))
			time.Sleep(time.Duration(30+i%31) * time.Millisecond) // out of step with the reflectors' rounds
		}
		after, errAfter := f.CPU(f.Node(subject))
		if err := errors.Join(err, errAfter); err != nil {
			return err
		}
		report("a move elsewhere, from its request to the kernel", fromRequest)
		report("from its answer", fromAnswer)
		fmt.Printf("the agent used %.1f%% of a core\n", 100*(after-before).Seconds()/time.Since(began).Seconds())
		return nil
	})
}

// arrivals starts VMs on the subject, and times each until it is wired.
func (f *fleet) arrivals(ctx context.Context) error {
	tenants, err1 := f.api.Tenants(ctx)
	table, err2 := f.api.Summary(ctx, subject)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	loaded := map[string]bool{}
	for _, vm := range table.VMs {
		loaded[vm.Tenant] = true
	}
	return f.underLoad(ctx, 15*time.Second, func(until time.Time) error {
		var first, second []time.Duration
		for _, tenant := range tenants { // the largest first
			if loaded[tenant.Name] || time.Now().After(until) || len(first) == 20 {
				continue
			}
			one, err1 := f.timeStart(ctx, tenant, "first")
			two, err2 := f.timeStart(ctx, tenant, "second")
			_, err3 := f.api.Stop(ctx, tenant.Name, "first")
			_, err4 := f.api.Stop(ctx, tenant.Name, "second")
			if err := errors.Join(err1, err2, err3, err4); err != nil {
				return err
			}
			first, second = append(first, one), append(second, two)
			time.Sleep(500 * time.Millisecond)
		}
		report("a tenant's first VM here, from request until wired", first)
		report("its second", second)
		return nil
	})
}

func (f *fleet) timeStart(ctx context.Context, tenant api.Tenant, name string) (time.Duration, error) {
	sent := time.Now()
	change, err := f.api.Start(ctx, tenant.Name, name, subject)
	if err != nil {
		return 0, err
	}
	tracer, wired, err := f.awaitWiring(ctx, tenant.ID, change.VM)
	if err != nil {
		return 0, err
	}
	tracer.Close()
	return wired.Sub(sent), nil
}

func (f *fleet) audit(ctx context.Context) error {
	time.Sleep(3 * time.Second)
	audit, err := traffic.NewAudit(ctx, f.Lab, f.api, subject)
	if err != nil {
		return err
	}
	lines, err := audit.Disagreements(ctx, f.Lab)
	if err != nil {
		return err
	}
	fmt.Printf("real packets disagree with the table on %d of %d addresses (%d into the tunnel, %d to ports, %d dropped)\n",
		len(lines), audit.Count(""), audit.Count("tenant"), audit.Count("port"), audit.Count(traffic.Drop))
	if len(lines) > 0 {
		return errors.New(strings.Join(lines[:min(len(lines), 10)], "\n"))
	}
	return nil
}
