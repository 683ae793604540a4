package callers

import (
	"encoding/binary"
	"io"
	"sync/atomic"
)

// This file finds the headers of HTTP/2 frames in a stream of bytes (RFC 9113,
// sections 3.4 and 4.1). It changes no byte, and leaves all checking to net/http.

const (
	clientPreface  = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderLen = 9

	frameData    = 0
	frameHeaders = 1
	frameReset   = 3

	flagEndStream = 1
)

type frameHeader struct {
	length int // of the payload
	kind   byte
	flags  byte
	stream uint32
}

func parseFrameHeader(b *[frameHeaderLen]byte) frameHeader {
	return frameHeader{
		length: int(binary.BigEndian.Uint32(b[:]) >> 8),
		kind:   b[3],
		flags:  b[4],
		stream: binary.BigEndian.Uint32(b[5:]) &^ (1 << 31),
	}
}

// endsStream reports whether this is the last frame of a server's answer.
func (f frameHeader) endsStream() bool {
	return f.kind == frameReset || (f.kind == frameData || f.kind == frameHeaders) && f.flags&flagEndStream != 0
}

// A frameReader passes on what a client sends, and can hold each frame back.
type frameReader struct {
	isHTTP1 bool        // the first bytes were not the preface
	isHTTP2 atomic.Bool // the whole preface has passed
	preface int         // how much of it has

	header  [frameHeaderLen]byte
	unread  []byte // the part of header that has yet to be passed on
	payload int    // and how many bytes of the frame follow that
}

// read is from.Read, but calls await before it passes on any of a frame.
func (r *frameReader) read(from io.Reader, p []byte, await func(frameHeader) error) (int, error) {
	switch {
	case r.isHTTP1:
		return from.Read(p)
	case r.preface < len(clientPreface):
		return r.readPreface(from, p)
	}

	if len(r.unread) == 0 && r.payload == 0 {
		if _, err := io.ReadFull(from, r.header[:]); err != nil {
			return 0, err
		}
		f := parseFrameHeader(&r.header)
		if err := await(f); err != nil {
			return 0, err
		}
		r.unread = r.header[:]
		r.payload = f.length
	}
	if len(r.unread) > 0 {
		n := copy(p, r.unread)
		r.unread = r.unread[n:]
		return n, nil
	}
	n, err := from.Read(p[:min(len(p), r.payload)])
	r.payload -= n
	return n, err
}

// readPreface tells HTTP/2 from HTTP/1 as net/http does, by the first bytes.
func (r *frameReader) readPreface(from io.Reader, p []byte) (int, error) {
	expected := clientPreface[r.preface:]
	n, err := from.Read(p[:min(len(p), len(expected))])
	if string(p[:n]) != expected[:n] {
		r.isHTTP1 = true
		return n, err
	}
	r.preface += n
	r.isHTTP2.Store(r.preface == len(clientPreface))
	return n, err
}

// A frameScanner follows what a server sends, in pieces of any size.
type frameScanner struct {
	header  [frameHeaderLen]byte
	have    int // bytes of header
	payload int // bytes of the last frame that are still to come
}

// scan calls found for each frame whose header ends in p.
func (s *frameScanner) scan(p []byte, found func(frameHeader)) {
	for len(p) > 0 {
		skipped := min(len(p), s.payload)
		s.payload -= skipped
		copied := copy(s.header[s.have:], p[skipped:])
		s.have += copied
		p = p[skipped+copied:]
		if s.have == frameHeaderLen {
			f := parseFrameHeader(&s.header)
			s.have = 0
			s.payload = f.length
			found(f)
		}
	}
}
