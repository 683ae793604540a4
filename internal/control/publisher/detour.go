package publisher

import "github.com/kestrel-mobile/perch/internal/protocol/wire"

// forward passes a message from one reflector to another; see wire/detour.go. It
// needs no majority. If that reflector has no session here, or is slow to read, the
// message is dropped: other servers carry it too, and peers repeat what they know.
func (p *Publisher) forward(m wire.Message, to uint32) {
	for _, s := range p.sessions {
		if s.ID == to && s.hasRoom() {
			s.Send(m)
		}
	}
}
