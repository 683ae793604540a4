package api

import "context"

// A Series is the last ten minutes, as one control server saw them.
//
// Time to last host is measured on one change a second: from when it was saved,
// until this server knows that every host that is up can use it.
type Series struct {
	Server   string     `json:"server"`
	Seconds  []Second   `json:"seconds" doc:"Oldest first, with no gap, and none from before the server started. The last one is the latest that has ended."`
	LastHost *Quantiles `json:"last_host_ms" doc:"Of all the changes that were timed in these seconds; null if none was."`
}

// A Second is one point of a Series.
type Second struct {
	At       int64    `json:"at" doc:"When it began, in Unix seconds."`
	Changes  int      `json:"changes"`
	LastHost *float64 `json:"last_host_ms" doc:"Of the change that was timed in this second; null if none was, or it is still on its way. At most 10,000."`
}

// Quantiles sum up some times, in milliseconds.
type Quantiles struct {
	Samples int     `json:"samples"`
	P50     float64 `json:"p50"`
	P99     float64 `json:"p99"`
	Max     float64 `json:"max"`
}

// Series returns the rate of change and the time to last host, by the second.
func (c *Client) Series(ctx context.Context) (Series, error) {
	return get[Series](ctx, c, request{path: "/v1/series"})
}
