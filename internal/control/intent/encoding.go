package intent

import (
	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

// This file lists the fields of commands and replies. The bytes of a released
// level never change: versions.go says why, and how to add a field.

// Encode returns the command as the log holds it.
func (cmd Command) Encode() []byte {
	return encode(64+80*len(cmd.Ops), func(c *coder) { c.command(&cmd) })
}

// DecodeCommand undoes Command.Encode.
func DecodeCommand(data []byte) (cmd Command, err error) {
	c, err := reader(data)
	if err != nil {
		return cmd, err
	}
	c.command(&cmd)
	return cmd, c.end()
}

// Encode returns the reply as the leader sends it to the proposer.
func (r Reply) Encode() []byte {
	return encode(16+64*len(r.Results), func(c *coder) { c.reply(&r) })
}

// DecodeReply undoes Reply.Encode.
func DecodeReply(data []byte) (r Reply, err error) {
	c, err := reader(data)
	if err != nil {
		return r, err
	}
	c.reply(&r)
	return r, c.end()
}

func (c *coder) command(cmd *Command) {
	c.time(&cmd.At)
	number(c, &cmd.ShareBits)
	list(c, &cmd.Ops, func(c *coder, op *Op) {
		c.op(&op.Op)
		if c.bool(&op.HostDown); op.HostDown {
			number(c, &op.DownID)
		}
		number(c, &op.InBatch)
		c.ticket(&op.Ticket)
		c.heldUp(&op.HeldUpMillis)
		c.reach(&op.Reach)
	})
	optional(c, &cmd.Batch, func(c *coder, b *BatchKey) {
		text(c, &b.Text)
		number(c, &b.Request)
	})
	list(c, &cmd.Release, (*coder).placement)
	number(c, &cmd.ForgetKeys)
	number(c, &cmd.Beat)
	number(c, &cmd.LastBeat)
	c.hash(&cmd.By)
	c.bool(&cmd.Seed)
	optional(c, &cmd.Token, (*coder).tokenOp)
	optional(c, &cmd.Join, (*coder).join)
	optional(c, &cmd.Branch, (*coder).newBranch)
	optional(c, &cmd.Claim, (*coder).checkpoint)
	c.bool(&cmd.Members)
	c.absence(&cmd.Absence)
	if c.since(max(level.L11, cmd.Raise), cmd.Raise != 0) { // so only a release that knows the new level can read it
		number(c, &cmd.Raise)
		c.require(cmd.Raise <= c.version)
	}
	if c.since(level.L11, cmd.Atomic) {
		c.bool(&cmd.Atomic)
	}
	if c.since(level.L12, cmd.Rehearsal) {
		c.bool(&cmd.Rehearsal)
	}
	if c.since(level.L12, len(cmd.Headless) > 0) {
		c.hostSet(&cmd.Headless)
	}
	if c.since(level.L12, len(cmd.Labels) > 0) {
		list(c, &cmd.Labels, (*coder).placement)
	}
	if c.since(level.L12, len(cmd.Down) > 0) {
		c.hostSet(&cmd.Down)
	}
	if c.since(level.L12, cmd.Away != nil) {
		optional(c, &cmd.Away, (*coder).memberNames)
	}
}

func (c *coder) tokenOp(op *TokenOp) {
	text(c, &op.Name)
	text(c, &op.Key)
	optional(c, &op.Grant, func(c *coder, g *api.Grant) {
		text(c, &g.Role)
		c.needs = max(c.needs, rolesAdded[g.Role])
		for _, field := range []*string{&g.Tenant, &g.Joins, &g.Node, &g.SHA256} {
			text(c, field)
		}
		number(c, &g.TTLSeconds)
		c.texts(&g.Pod, &g.Reflector)
	})
}

func (c *coder) op(op *api.Op) {
	text(c, &op.Verb)
	c.needs = max(c.needs, verbsAdded[op.Verb])
	for _, field := range []*string{&op.Tenant, &op.CIDR, &op.VM, &op.Host, &op.Address, &op.Key} {
		text(c, field)
	}
	number(c, &op.ID)
	number(c, &op.IfMatch)
	number(c, &op.MaxVMs)
	if c.since(level.L11, op.Port != "" || op.MAC != "") {
		text(c, &op.Port)
		text(c, &op.MAC)
	}
	c.texts(&op.Edge, &op.Pod, &op.Reflector, &op.Name, &op.CIDR6)
	c.lists(&op.Via, &op.Standby, &op.DNS)
	c.lists(&op.Groups, &op.Rules.Fields)
	if c.since(level.L11, op.Untracked) {
		c.bool(&op.Untracked)
	}
	if c.since(level.L12, op.DespiteHeadless) {
		c.bool(&op.DespiteHeadless)
	}
	if c.since(level.L12, op.KeepUntracked) {
		c.bool(&op.KeepUntracked)
	}
}

func (c *coder) reply(r *Reply) {
	number(c, &r.Seq)
	number(c, &r.Beats)
	list(c, &r.Results, (*coder).result)
	optional(c, &r.Token, (*coder).token)
	optional(c, &r.Host, (*coder).registration)
	optional(c, &r.Problem, (*coder).problem)
}

func (c *coder) result(r *api.Result) {
	number(c, &r.Status)
	optional(c, &r.VM, func(c *coder, v *api.Change) {
		text(c, &v.Tenant)
		text(c, &v.Name)
		c.address(&v.Address)
		text(c, &v.Host)
		number(c, &v.Seq)
		text(c, &v.Port)
		text(c, &v.MAC)
		c.bool(&v.Fed)
		if c.since(level.L11, v.Address6.IsValid()) {
			c.address(&v.Address6)
		}
		if c.since(level.L11, v.Parked) {
			c.bool(&v.Parked)
			c.bool(&v.Untracked)
		}
		c.lists(&v.Groups)
	})
	optional(c, &r.Tenant, func(c *coder, t *api.Tenant) {
		text(c, &t.Name)
		number(c, &t.ID)
		c.address(&t.CIDR)
		if c.since(level.L11, t.CIDR6.IsValid()) {
			c.address(&t.CIDR6)
		}
	})
	optional(c, &r.Host, (*coder).registration)
	optional(c, &r.Limit, func(c *coder, l *api.Limit) {
		text(c, &l.Tenant)
		optional(c, &l.MaxVMs, number)
	})
	optional(c, &r.Problem, (*coder).problem)
	if c.since(level.L11, r.Edge != nil || r.Prefix != nil || r.DHCP != nil || r.Group != nil) {
		optional(c, &r.Prefix, (*coder).prefixDocument)
		optional(c, &r.DHCP, (*coder).dhcpDocument)
		optional(c, &r.Group, (*coder).groupDocument)
		optional(c, &r.Edge, (*coder).edgeRegistration)
	}
}

func (c *coder) problem(p *api.Problem) {
	text(c, &p.Title)
	number(c, &p.Status)
	text(c, &p.Detail)
	text(c, &p.Code)
}

func (c *coder) registration(h *api.Registration) {
	text(c, &h.Name)
	number(c, &h.ID)
	c.address(&h.Address)
	number(c, &h.Share)
	if c.since(level.L11, h.Drained) {
		c.bool(&h.Drained)
	}
	c.texts(&h.Pod)
}
