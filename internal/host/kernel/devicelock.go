package kernel

// Linux has one lock on all devices of all network namespaces: rtnl. Nearly every request to NETLINK_ROUTE
// takes it, and so does every call about a tcx program. The deletion of hundreds of ports holds it for seconds.
//
// Apply never takes that lock. Every other method calls yield around whatever does, and Apply may run meanwhile.
// So after such a call, a method must not rely on what it read before it of the maps, the peers or k.wired.

// YieldWith has a function called before each call that may wait for Linux's lock on devices, and its result afterwards.
// Between the two, another goroutine may call Apply, PollMaps and Drifted.
func (k *Kernel) YieldWith(yield func() (resume func())) { k.routing.yield = yield }

func (k *Kernel) yield() (resume func()) { return k.routing.yield() }

func yieldToNobody() (resume func()) { return func() {} }
