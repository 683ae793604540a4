package route

// A Baseline has the rules out that the senders of a label had before they were allowed more, while some host may never have heard of that label.
// Such a host cannot check a sender's rules, and believes the sender's host. That vouches only for what the baseline allows too.
// Otherwise the sender's new rules would meet the receiver's old ones.
type Baseline struct {
	GroupSet // a group, with the label as its id
}

// BaselineKey returns the id of a baseline's object. It has the form of a Key, so that it is settled as a Label is.
func BaselineKey(tenant TenantID, label SetID) Key { return KeyOf(tenant, uint32(label)) }

// Object returns the baseline as an object.
func (b Baseline) Object() Object {
	return Object{Kind: KindBaseline, ID: uint64(BaselineKey(b.Tenant, b.ID)), Body: b.Body}
}

// Baseline undoes Baseline.Object. It reports false for another kind, or a malformed object.
func (o Object) Baseline() (Baseline, bool) {
	key := Key(o.ID)
	if o.Kind != KindBaseline || key >= KeyOf(MaxTenant+1, 0) || key.Offset() > uint32(MaxSet) {
		return Baseline{}, false
	}
	group := GroupSet{key.Tenant(), SetID(key.Offset()), KindGroup, o.Body}
	return Baseline{group}, validGroupSet(group.Object())
}
