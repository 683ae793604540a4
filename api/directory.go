package api

import (
	"strconv"
	"strings"
)

// ServersHeader is on every answer to a good token. It holds a Directory.
const ServersHeader = "Perch-Servers"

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
// The client itself keeps to Config.Servers.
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
	if version > s.directory.Version && list != "" {
		s.directory = Directory{version, strings.Fields(list)}
	}
}
