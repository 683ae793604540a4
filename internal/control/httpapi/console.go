package httpapi

import (
	"net/http"

	"github.com/kestrel-mobile/perch/internal/control/console"
)

// addConsoleEndpoints serves the console's files. They hold no data, so they need no token.
func addConsoleEndpoints(r *router, _ Parts) {
	fileMemory := func(*http.Request) int { return 64 << 10 } // small, since a browser asks for all files at once
	r.registerPlain(console.Serve, endpoint{route: "GET /{$}", who: Anyone, memory: fileMemory})
	r.registerPlain(console.Serve, endpoint{route: "GET /console/{file}", who: Anyone, memory: fileMemory})
}
