// Package wire is the bytes of Perch's routing protocol; docs/internals/protocol.md
// describes them. A frame is a kind, a length and a message. Each message lists
// its fields once, and that list both writes and reads it.
package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

// The protocols, as TLS negotiates them. Each level has its own numbers, so the
// handshake tells both ends what the other can read.
const (
	HostProtocol    = "perch-host/13"    // a host dials a reflector
	PeerProtocol    = "perch-peer/9"     // a reflector dials another
	ControlProtocol = "perch-control/11" // a reflector dials a control server
)

// HeaderSize is the length of a frame's kind and length.
const HeaderSize = 5

// MaxFrame bounds a frame: room for the image of some ten million VMs.
const MaxFrame = 256 << 20

// ErrMalformed is in every error that Decode returns.
var ErrMalformed = errors.New("malformed message")

// Message is anything that a frame can hold.
type Message interface {
	kind() kind
	fields(*coder)
}

// Link is one end of a session as the protocol's rules see it: a socket in the
// daemons, a queue in the simulator. None of its methods waits or calls back.
type Link interface {
	Queue(frame []byte) // which may be shared, and is never changed
	Backlog() int       // bytes queued and not yet sent
	Abort(cause error)
	// Level is the highest that both ends know. Queue leaves out whatever is above it.
	Level() level.Level
}

type kind uint8

const (
	kindOpen kind = iota + 1
	kindUpdate
	kindNotification
	kindKeepalive
	kindProgress
	kindAssign
	kindAnnounce
	kindSubscribe
	kindRefresh
	kindVerdicts
	kindBarrier
	kindConfirmed
	kindHeard
	kindSummary
	kindImage
	kindChanges
	kindWatch
	kindReport
	kindQuery
	kindAnswer
	kindExpiry
	kindRoster
	kindPorts
	kindDetourRequest
	kindDetour
	kindCheckpoint
	kindClaim
	kindClaimsSent
	kindHalt
	kindPingRequest
	kindPingResult
	kindPing
	kindPong
	kindIntroduction
	kindCredential
	kindHostsUp
	kindSignedAssign
	kindSignedHost

	// Level 11:
	kindClusterLevel
	kindAbsence
	kindBundle
	kindBegin
	kindSuspend
	kindPods
	kindPod
	kindEdgeReport
	kindCacheCheck
	kindCacheVerdict
	kindHostedPrefixes

	// Level 12:
	kindSignedGroups
	kindPodPart
)

// Encode returns m's frame, at the lowest level that holds all of it.
func Encode(m Message) []byte { return EncodeAt(m, level.Highest) }

// encode writes m at one level. It also returns the level that would leave nothing out.
func encode(m Message, at level.Level) (frame []byte, needed level.Level) {
	return appendFrame(make([]byte, 0, 64), m, at)
}

// appendFrame is encode, at the end of buf.
func appendFrame(buf []byte, m Message, at level.Level) (longer []byte, needed level.Level) {
	start := len(buf)
	c := coder{buf: append(buf, byte(m.kind()), 0, 0, 0, 0), level: at, needed: at}
	if at > baseLevel {
		c.buf[start] |= levelFlag
		c.buf = append(c.buf, byte(at))
	}
	m.fields(&c)
	binary.BigEndian.PutUint32(c.buf[start+1:], uint32(len(c.buf)-start-HeaderSize))
	return c.buf, c.needed
}

// FrameSize returns the length of the whole frame that begins with header.
func FrameSize(header []byte) int { return HeaderSize + int(binary.BigEndian.Uint32(header[1:])) }

// Holds reports whether the frame that begins with header holds a message of type M.
func Holds[M Message](header []byte) bool {
	var none M
	return kindOf(header) == none.kind()
}

func kindOf(header []byte) kind { return kind(header[0] &^ levelFlag) }

// Decoder reads frames. The messages that come many times a second, which are
// Update, Keepalive, Progress and Checkpoint, cost it no allocation: they are valid
// only until the next call, and while the frame is. All others are the caller's.
// The routes of a snapshot outlive it, so its frame must never be written to again.
type Decoder struct {
	// MaxItems, unless it is zero, bounds the items in all the lists of one message.
	// An item can take fifty times as much memory as it has bytes in the frame.
	MaxItems uint64

	coder      coder
	update     Update
	keepalive  Keepalive
	progress   Progress
	checkpoint Checkpoint
}

// Decode returns the message in a whole frame.
func (d *Decoder) Decode(frame []byte) (Message, error) {
	if len(frame) < HeaderSize || FrameSize(frame) != len(frame) {
		return nil, fmt.Errorf("%w: wrong length", ErrMalformed)
	}
	m := d.blank(kindOf(frame))
	if m == nil {
		return nil, fmt.Errorf("%w: unknown kind %d", ErrMalformed, kindOf(frame))
	}
	d.coder = coder{buf: frame[HeaderSize:], reading: true, level: baseLevel, maxItems: d.MaxItems}
	if frame[0]&levelFlag != 0 {
		number(&d.coder, &d.coder.level, level.Highest)
		d.coder.require(d.coder.level > baseLevel)
	}
	d.coder.require(d.coder.level >= m.kind().level())
	m.fields(&d.coder)
	if d.coder.failed || len(d.coder.buf) > 0 {
		return nil, fmt.Errorf("%w: %T", ErrMalformed, m)
	}
	return m, nil
}

// Keep returns a decoded message in a form that stays valid.
func Keep(m Message) Message {
	switch m := m.(type) {
	case *Update:
		kept := *m
		kept.Routes.data = bytes.Clone(m.Routes.data)
		return &kept
	case *Keepalive:
		return new(*m)
	case *Progress:
		return new(*m)
	case *Checkpoint:
		return new(*m)
	}
	return m
}

// Release lets go of the last frame, which may be a large one.
func (d *Decoder) Release() { *d = Decoder{MaxItems: d.MaxItems} }

func (d *Decoder) blank(k kind) Message {
	switch k {
	case kindUpdate:
		d.update = Update{}
		return &d.update
	case kindKeepalive:
		d.keepalive = Keepalive{}
		return &d.keepalive
	case kindProgress:
		d.progress = Progress{}
		return &d.progress
	case kindOpen:
		return new(Open)
	case kindNotification:
		return new(Notification)
	case kindAssign:
		return new(Assign)
	case kindAnnounce:
		return new(Announce)
	case kindSubscribe:
		return new(Subscribe)
	case kindRefresh:
		return new(Refresh)
	case kindVerdicts:
		return new(Verdicts)
	case kindBarrier:
		return new(Barrier)
	case kindConfirmed:
		return new(Confirmed)
	case kindHeard:
		return new(Heard)
	case kindSummary:
		return new(Summary)
	case kindImage:
		return new(Image)
	case kindChanges:
		return new(Changes)
	case kindWatch:
		return new(Watch)
	case kindReport:
		return new(Report)
	case kindQuery:
		return new(Query)
	case kindAnswer:
		return new(Answer)
	case kindExpiry:
		return new(Expiry)
	case kindRoster:
		return new(Roster)
	case kindPorts:
		return new(Ports)
	case kindDetourRequest:
		return new(DetourRequest)
	case kindDetour:
		return new(Detour)
	case kindCheckpoint:
		d.checkpoint = Checkpoint{}
		return &d.checkpoint
	case kindClaim:
		return new(Claim)
	case kindClaimsSent:
		return new(ClaimsSent)
	case kindHalt:
		return new(Halt)
	case kindPingRequest:
		return new(PingRequest)
	case kindPingResult:
		return new(PingResult)
	case kindPing:
		return new(Ping)
	case kindPong:
		return new(Pong)
	case kindIntroduction:
		return new(Introduction)
	case kindCredential:
		return new(Credential)
	case kindHostsUp:
		return new(HostsUp)
	case kindSignedAssign:
		return new(SignedAssign)
	case kindSignedHost:
		return new(SignedHost)
	case kindClusterLevel:
		return new(ClusterLevel)
	case kindCacheCheck:
		return new(CacheCheck)
	case kindCacheVerdict:
		return new(CacheVerdict)
	case kindSignedGroups:
		return new(SignedGroups)
	case kindHostedPrefixes:
		return new(HostedPrefixes)
	case kindAbsence:
		return new(Absence)
	case kindPodPart:
		return new(PodPart)
	case kindBundle:
		return new(Bundle)
	case kindBegin:
		return new(Begin)
	case kindSuspend:
		return new(Suspend)
	case kindPods:
		return new(Pods)
	case kindPod:
		return new(Pod)
	case kindEdgeReport:
		return new(EdgeReport)
	}
	return nil
}
