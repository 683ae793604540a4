package session

import (
	"fmt"
	"net"
	"slices"
	"strings"
)

// Member is a control server or a reflector: the name in its certificate, and
// where it listens.
type Member struct{ Name, Addr string }

// Members is a flag's value, written as name=host:port,name=host:port.
type Members []Member

// Set parses the flag.
func (ms *Members) Set(text string) error {
	*ms = nil
	for word := range strings.SplitSeq(text, ",") {
		name, addr, _ := strings.Cut(strings.TrimSpace(word), "=")
		if _, _, err := net.SplitHostPort(addr); err != nil || name == "" {
			return fmt.Errorf("write %q as name=host:port", word)
		}
		if ms.Index(name) >= 0 {
			return fmt.Errorf("%s is listed twice", name)
		}
		*ms = append(*ms, Member{name, addr})
	}
	return nil
}

func (ms Members) String() string {
	words := make([]string, len(ms))
	for i, m := range ms {
		words[i] = m.Name + "=" + m.Addr
	}
	return strings.Join(words, ",")
}

// Type names the value in a command's help.
func (Members) Type() string { return "name=host:port,..." }

// Index returns the position of the member with that name, or -1.
func (ms Members) Index(name string) int {
	return slices.IndexFunc(ms, func(m Member) bool { return m.Name == name })
}
