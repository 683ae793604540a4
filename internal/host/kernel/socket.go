package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"syscall"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// batchSize is how many requests go in one system call. If all of them fail,
// the answers must still fit in a socket's buffer of the default size.
const batchSize = 128

// request is one message that asks the kernel for a change.
type request struct {
	kind, flags uint16
	body        []byte
	moot        []unix.Errno // failures which mean that there was nothing to do
	about       any          // names the object in an error
}

// socket is a netlink socket that can send many requests at once and tell which
// failed, and read a dump without holding all of it. Package netlink does neither.
//
// The kernel answers a request before the call that sent it returns. So a socket
// asks for no acknowledgements, never waits, and needs no timeouts.
type socket struct {
	*netlink.Conn
	raw syscall.RawConn
	id  uint32 // the kernel puts this in the notices of changes that we made
	in  []byte
	// unread says that the last exchange may have left answers, which are not those of the next.
	unread bool
	// yield is called around each exchange; see devicelock.go.
	yield func() (resume func())
}

func dial(family int) (*socket, error) {
	conn, err := netlink.Dial(family, nil)
	if err != nil {
		return nil, err
	}
	s, err := adopt(conn)
	// An error then has the kernel's words for it, and not a copy of the request.
	if err := cmp.Or(err, conn.SetOption(netlink.CapAcknowledge, true), conn.SetOption(netlink.ExtendedAcknowledge, true)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return s, nil
}

func adopt(conn *netlink.Conn) (*socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: conn, raw: raw, in: make([]byte, 64<<10), yield: yieldToNobody}
	return s, s.call(func(fd int) error {
		name, err := unix.Getsockname(fd)
		if err == nil {
			s.id = name.(*unix.SockaddrNetlink).Pid
		}
		return err
	})
}

func (s *socket) call(f func(fd int) error) (err error) {
	closed := s.raw.Control(func(fd uintptr) { err = f(int(fd)) })
	return cmp.Or(closed, err)
}

func (s *socket) do(requests ...request) error { return s.doAll(slices.Values(requests)) }

// doAll sends requests in order, and returns the first failure. Those after it may have been done.
func (s *socket) doAll(requests iter.Seq[request]) error {
	var batch []request
	for r := range requests {
		if batch = append(batch, r); len(batch) == batchSize {
			if err := s.doBatch(batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	return s.doBatch(batch)
}

func (s *socket) doBatch(batch []request) error {
	if len(batch) == 0 {
		return nil
	}
	var failed error
	err := s.exchange(batch, func(m syscall.NetlinkMessage) {
		r, err := batch[m.Header.Seq], failure(m)
		if failed == nil && err != nil && !slices.ContainsFunc(r.moot, func(e unix.Errno) bool { return errors.Is(err, e) }) {
			failed = fmt.Errorf("%v: %w", r.about, err)
		}
	})
	return cmp.Or(err, failed)
}

// get asks for one object, and returns the body of the answer.
func (s *socket) get(kind uint16, body []byte) (answer []byte, refusal error) {
	err := s.exchange([]request{{kind: kind, body: body}}, func(m syscall.NetlinkMessage) {
		answer, refusal = slices.Clone(m.Data), failure(m)
	})
	return answer, cmp.Or(err, refusal)
}

// mostListings of one kind are made while changes interrupt them.
const mostListings = 3

// dump calls each with the body of every object of a kind, which it must not keep. It may pass an object more than once.
func (s *socket) dump(kind uint16, header []byte, each func(body []byte)) error {
	_, err := s.list(kind, header, each)
	return err
}

// list is dump, and reports whether the listing was whole. A change during a listing can hide an object, so it then lists again.
// But on a busy host no listing may ever be whole. What was passed is then the union of a few, and the kernel's notices correct it.
func (s *socket) list(kind uint16, header []byte, each func(body []byte)) (whole bool, err error) {
	for n := 0; n < mostListings && !whole && err == nil; n++ {
		var refusal error
		whole = true
		err = s.exchange([]request{{kind: kind, flags: unix.NLM_F_DUMP, body: header}}, func(m syscall.NetlinkMessage) {
			whole = whole && m.Header.Flags&unix.NLM_F_DUMP_INTR == 0
			if m.Header.Type >= unix.NLMSG_MIN_TYPE {
				each(m.Data)
			} else {
				refusal = failure(m)
			}
		})
		err = cmp.Or(err, refusal)
	}
	return whole, err
}

// exchange sends requests, numbered by their index, and passes on every answer.
func (s *socket) exchange(requests []request, each func(syscall.NetlinkMessage)) error {
	defer s.yield()()
	if s.unread {
		if err := s.discard(); err != nil {
			return err
		}
	}
	var out []byte
	for i, r := range requests {
		out = native.AppendUint32(out, uint32(unix.SizeofNlMsghdr+len(r.body)))
		out = native.AppendUint16(out, r.kind)
		out = native.AppendUint16(out, r.flags|unix.NLM_F_REQUEST)
		out = native.AppendUint32(out, uint32(i))
		out = native.AppendUint32(out, s.id)
		out = append(out, r.body...)
	}
	if err := s.call(func(fd int) error { return unix.Sendto(fd, out, 0, &unix.SockaddrNetlink{}) }); err != nil {
		return err
	}
	err := s.call(func(fd int) error { return s.drain(fd, each) })
	s.unread = err != nil
	return err
}

// discard drops answers that were left unread, and would be taken for those to the next request.
func (s *socket) discard() error {
	return s.call(func(fd int) error { return s.drain(fd, func(syscall.NetlinkMessage) {}) })
}

// drain passes on all that waits in the socket. If some was lost for want of
// room, it still empties the socket, and then returns ENOBUFS.
func (s *socket) drain(fd int, each func(syscall.NetlinkMessage)) (lost error) {
	for {
		n, err := unix.Read(fd, s.in)
		switch err {
		case nil:
		case unix.EAGAIN:
			return lost
		case unix.ENOBUFS:
			lost = err
			continue
		default:
			return err
		}
		messages, err := syscall.ParseNetlinkMessage(s.in[:n])
		if err != nil {
			return err
		}
		for _, m := range messages {
			each(m)
		}
	}
}

// failure returns the error that a message reports, with the kernel's own words for it.
func failure(m syscall.NetlinkMessage) error {
	if m.Header.Type >= unix.NLMSG_MIN_TYPE || len(m.Data) < 4 || native.Uint32(m.Data) == 0 {
		return nil
	}
	errno := unix.Errno(-int32(native.Uint32(m.Data)))
	if m.Header.Type == unix.NLMSG_ERROR {
		if words := parse(m.Data[unix.SizeofNlMsgerr:]).text(unix.NLMSGERR_ATTR_MSG); words != "" {
			return fmt.Errorf("%w (%s)", errno, words)
		}
	}
	return errno
}
