package api

import (
	"errors"
	"fmt"
)

// A Problem is an error as the server explains it (RFC 9457).
type Problem struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail" doc:"What is wrong, and what to change."`
	Code   string `json:"code,omitempty" doc:"The reason, for programs."`
}

func (p *Problem) Error() string { return fmt.Sprintf("%s (%d %s)", p.Detail, p.Status, p.Title) }

// The values of Problem.Code, and the status that each one comes with.
const (
	CodeInvalid       = "invalid"          // 400, 404, 405, 408, 413, 422: the request is malformed
	CodeUnauthorized  = "unauthorized"     // 401
	CodeForbidden     = "forbidden"        // 403: the token's role does not allow it
	CodeNoToken       = "no_token"         // 404
	CodeLastAdmin     = "last_admin"       // 409: no admin's token would be left
	CodeNoTenant      = "no_tenant"        // 404
	CodeNoVM          = "no_vm"            // 404
	CodeNoPod         = "no_pod"           // 404
	CodeNoEdge        = "no_edge"          // 404
	CodeNoPrefix      = "no_prefix"        // 404
	CodeNoGroup       = "no_group"         // 404
	CodeNoHost        = "no_host"          // 404
	CodeNoMember      = "no_member"        // 404
	CodeNeeded        = "needed"           // 409: the cluster could not work without that member, or a rule names that group
	CodeExists        = "exists"           // 409: the name, id or host address is in use
	CodeAddressTaken  = "address_taken"    // 409
	CodePortTaken     = "port_taken"       // 409: a VM has the port, or another tenant may have had it
	CodeMoreOpen      = "more_open"        // 409: the start would bring a lost VM back more open than it was
	CodeFull          = "full"             // 409: no address, no tenant id, or no room for a prefix or a group is left
	CodeHostFull      = "host_full"        // 409: the host has as many VMs as a host may have
	CodeOverQuota     = "over_quota"       // 409: the tenant has as many VMs as its quota allows, or as many prefixes, groups or rules as any may
	CodeHostDown      = "host_down"        // 409
	CodeHostDrained   = "host_drained"     // 409
	CodeNotEmpty      = "not_empty"        // 409: the tenant, host or group still has VMs
	CodeTooLarge      = "too_large"        // 409: the host's table cannot be listed
	CodeGone          = "gone"             // 410: the history does not have that seq
	CodeSeqMismatch   = "seq_mismatch"     // 412: If-Match failed
	CodeAddressUnfit  = "address_unusable" // 422: outside the CIDR, or its first or last; or a prefix inside it
	CodeKeyReused     = "key_reused"       // 422: the key saved a different request
	CodeAborted       = "aborted"          // 424: another op of an atomic batch was refused
	CodeOverloaded    = "overloaded"       // 429
	CodeBadAnswer     = "bad_answer"       // 502: a host answered what cannot be true
	CodeNoMajority    = "no_majority"      // 503
	CodeRolledBack    = "rolled_back"      // 503: the servers have lost saved changes, and wait for an operator
	CodeHostUnreached = "host_unreached"   // 503: a look into a host got no answer
	CodeUnknown       = "unknown"          // 504

	CodeUpgradeUnfinished = "upgrade_unfinished" // 409: the request needs a higher level than the cluster's
	CodeNodeTooOld        = "node_too_old"       // 409: some node is not known to run a release that has the new level
)

// ErrUnknown is wrapped by the error of a write that may have been saved, or
// may yet be. Send it again with the same key to find out.
var ErrUnknown = errors.New("outcome unknown")

// Refused reports whether err says that a write was not saved and never will
// be: every attempt was either turned down or never left this machine.
func Refused(err error) bool { return err != nil && !errors.Is(err, ErrUnknown) }

// StatusOf returns the HTTP status behind err, or 0 if no server answered.
func StatusOf(err error) int {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p.Status
	}
	return 0
}

// CodeOf returns the Problem.Code behind err, or "" if there is none.
func CodeOf(err error) string {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p.Code
	}
	return ""
}
