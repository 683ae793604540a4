package hypervisor_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// BenchmarkMove times some VMs' moves, from the API's answer until every port has arrived.
func BenchmarkMove(b *testing.B) {
	r := newRig(b)
	for _, vms := range []int{1, 100} {
		b.Run(fmt.Sprint(vms), func(b *testing.B) {
			write := func(verb api.Verb, host string) time.Duration {
				time.Sleep(100 * time.Millisecond) // for the kernel and the stream to come to rest
				ops := make([]api.Op, vms)
				for i := range ops {
					ops[i] = api.Op{Verb: verb, Tenant: "blue", VM: fmt.Sprint("vm-", vms, "-", i), Host: host}
				}
				results, err := r.api.Batch(b.Context(), ops)
				r.must(err)
				answered := time.Now()
				for _, result := range results {
					r.must(result.Err())
					r.must(r.Await(b.Context(), result.VM.VM))
				}
				return time.Since(answered)
			}
			write(api.Start, hosts[0])
			var total time.Duration
			for i := 1; b.Loop(); i++ {
				total += write(api.Move, hosts[i%len(hosts)])
			}
			b.ReportMetric(float64(total)/float64(b.N), "ns/op")
		})
	}
}
