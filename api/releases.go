package api

// Program is the release that a node runs, or ran when the server that answers last heard of it.
// It is zero if that server does not know.
type Program struct {
	Version      string `json:"version,omitempty" doc:"The release that it runs, or ran when this server last heard of it. Absent if this server does not know."`
	HighestLevel int    `json:"highest_level,omitempty" doc:"The highest level of the cluster that this release can run at."`
}

// ReleaseUse says where one release runs.
type ReleaseUse struct {
	Program
	Controls   []string `json:"controls"`
	Reflectors []string `json:"reflectors"`
	Hosts      int      `json:"hosts" doc:"How many. GET /v1/hosts has the version of each."`
}
