package callers

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strconv"

	"github.com/kestrel-mobile/perch/api"
)

// plainRefusal matches what net/http sends, in one write, for a request of HTTP/1 that it cannot read.
// It has no way to change that answer. No handler's answer matches, as each has a Date.
var plainRefusal = regexp.MustCompile(`^HTTP/1\.1 (\d{3}) ([^\r]*)\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n`)

// asProblem returns a plainRefusal as a problem document, and nil for any other write.
func asProblem(write []byte) []byte {
	match := plainRefusal.FindSubmatch(write)
	if match == nil {
		return nil
	}
	status, _ := strconv.Atoi(string(match[1]))
	body, _ := json.Marshal(api.Problem{
		Title: http.StatusText(status), Status: status, Code: api.CodeInvalid,
		Detail: fmt.Sprintf("the request cannot be read as HTTP (%s): write %% in a path as %%25, and send a Host and at most 16 KiB of headers", match[2]),
	})
	return fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nContent-Type: application/problem+json\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s",
		status, http.StatusText(status), len(body), body)
}
