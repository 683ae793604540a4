package intent

import (
	"errors"
	"fmt"

	"github.com/kestrel-mobile/perch/api"
)

// version begins every command, reply and snapshot. It must rise with any
// change to their bytes, or to what a command does.
const version uint8 = 10

// ErrVersion says that bytes come from an older or a newer Perch.
var ErrVersion = errors.New("the format is not this Perch's")

func writer(size int) *coder { return &coder{buf: append(make([]byte, 0, size), version)} }

func reader(data []byte) (*coder, error) {
	switch {
	case len(data) == 0:
		return nil, ErrMalformed
	case data[0] < version:
		return nil, fmt.Errorf("%w (an older Perch wrote version %d, and this one reads %d)", ErrVersion, data[0], version)
	case data[0] > version:
		return nil, fmt.Errorf("%w (a newer Perch wrote version %d, and this one reads %d)", ErrVersion, data[0], version)
	}
	return &coder{buf: data[1:], reading: true}, nil
}

// Encode returns the command as the log holds it.
func (cmd Command) Encode() []byte {
	c := writer(64 + 80*len(cmd.Ops))
	c.command(&cmd)
	return c.buf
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
	c := writer(16 + 64*len(r.Results))
	c.reply(&r)
	return c.buf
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
}

func (c *coder) tokenOp(op *TokenOp) {
	text(c, &op.Name)
	text(c, &op.Key)
	optional(c, &op.Grant, func(c *coder, g *api.Grant) {
		text(c, &g.Role)
		for _, field := range []*string{&g.Tenant, &g.Joins, &g.Node, &g.SHA256} {
			text(c, field)
		}
		number(c, &g.TTLSeconds)
	})
}

func (c *coder) op(op *api.Op) {
	text(c, &op.Verb)
	for _, field := range []*string{&op.Tenant, &op.CIDR, &op.VM, &op.Host, &op.Address, &op.Key} {
		text(c, field)
	}
	number(c, &op.ID)
	number(c, &op.IfMatch)
	number(c, &op.MaxVMs)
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
	})
	optional(c, &r.Tenant, func(c *coder, t *api.Tenant) {
		text(c, &t.Name)
		number(c, &t.ID)
		c.address(&t.CIDR)
	})
	optional(c, &r.Host, (*coder).registration)
	optional(c, &r.Limit, func(c *coder, l *api.Limit) {
		text(c, &l.Tenant)
		optional(c, &l.MaxVMs, number)
	})
	optional(c, &r.Problem, (*coder).problem)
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
}
