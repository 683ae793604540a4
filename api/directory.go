package api

import (
	"slices"
	"strconv"
	"strings"
)

// ServersHeader is on every answer to a good token. It holds a Directory.
const ServersHeader = "Perch-Servers"

// KnownRosterHeader is on a request, and holds the highest Directory.Version that its sender has seen. By that, a cluster's
// first server finds out that its disk has gone back to when it was alone.
const KnownRosterHeader = "Perch-Known-Roster"

// A Directory lists a cluster's control servers, so that a client which keeps it
// can outlive those that it was first told of.
type Directory struct {
	Version uint64   `json:"version"` // of the roster; a higher one replaces a lower one
	Servers []string `json:"servers"` // as https://host:port
}

// String returns the value of ServersHeader.
func (d Directory) String() string {
	return strconv.FormatUint(d.Version, 10) + " " + strings.Join(d.Servers, " ")
}

// Directory returns the newest one in any answer so far, or else a zero one.
// The client turns to those servers too, and no more to any that it drops.
func (c *Client) Directory() Directory {
	c.servers.mu.Lock()
	defer c.servers.mu.Unlock()
	return c.servers.directory
}

func (s *servers) learn(header string) {
	digits, list, _ := strings.Cut(header, " ")
	version, _ := strconv.ParseUint(digits, 10, 64) // zero, if there is no header
	s.mu.Lock()
	defer s.mu.Unlock()
	if version <= s.directory.Version || list == "" {
		return
	}
	urls := strings.Fields(list)
	for i, known := range s.list {
		// One that no directory has named may be a proxy's address.
		s.list[i].gone = !slices.Contains(urls, known.url) && (known.gone || slices.Contains(s.directory.Servers, known.url))
	}
	for _, url := range urls {
		if !slices.ContainsFunc(s.list, func(known server) bool { return known.url == url }) {
			s.list = append(s.list, server{url: url, learnt: true})
		}
	}
	s.directory = Directory{version, urls}
}

// inTurn returns the servers that are worth asking, beginning with one or the next after it.
func (s *servers) inTurn(from int) (order []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.list {
		if at := (from + i) % len(s.list); !s.list[at].gone {
			order = append(order, at)
		}
	}
	return order
}

func (s *servers) url(i int) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.list[i].url
}
