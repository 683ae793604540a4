package route

// PortRules says what some ports let through. A reflector tells a restore that of the VMs which have changed
// since its backup, and with no ports of every group.
type PortRules struct {
	Tenant TenantID
	// Body has the rules of all the ports' groups, as one group's body would. It is empty if they are in no group.
	Body  string
	Ports []Port
	// Named are those of Ports that a start has named since the backup. A VM that has one in the backup is another VM.
	Named     []Port
	Groups    []SetID
	Name      NameDigest // of a group that still exists, if there are no Ports
	Untracked bool
	AsOf      Seq
	Peers     map[SetID]NameDigest // of the groups that the rules name
}

// Group returns a group with the same rules, and no id.
func (p PortRules) Group() GroupSet { return GroupSet{Tenant: p.Tenant, Kind: KindGroup, Body: p.Body} }

// A PortRulesPage is one answer to a restore.
type PortRulesPage struct {
	Seq   Seq // how far the reflector's intent goes; zero if it has none
	Rules []PortRules
	Next  PortRulesCursor // zero on the last page
}

// A PortRulesCursor stands at a host's VMs that were placed after a seq. Later hosts' VMs follow.
// With host zero it stands at the groups whose objects' ids are above Group, which come first.
type PortRulesCursor struct {
	Group uint64
	Host  HostID
	After Seq
	// Earlier, unless it is zero, stands in place of those for one of the pages of earlier epochs, which come last. It counts from 1.
	Earlier int
}
