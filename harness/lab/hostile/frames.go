package hostile

import (
	"bytes"
	"encoding/binary"
	"strings"

	"golang.org/x/net/http2/hpack"
)

// Frame types and flags of HTTP/2 (RFC 9113, section 6).
const (
	frameData     = 0
	frameHeaders  = 1
	frameReset    = 3
	frameSettings = 4
	framePing     = 6

	flagEndStream  = 1
	flagEndHeaders = 4
)

// A framer writes HTTP/2 frames, with no regard for what the server says.
type framer struct {
	*connection
	out     bytes.Buffer
	block   bytes.Buffer
	encoder *hpack.Encoder
	stream  uint32 // the last that was opened
}

// http2 begins HTTP/2 with a flow control window of zero, so that the server can send no body.
func (c *connection) http2() *framer {
	f := &framer{connection: c}
	f.encoder = hpack.NewEncoder(&f.block)
	f.out.WriteString("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	const initialWindowSize = 4
	f.frame(frameSettings, 0, 0, []byte{0, initialWindowSize, 0, 0, 0, 0})
	return f
}

func (f *framer) frame(kind, flags byte, stream uint32, payload []byte) {
	header := binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8|uint32(kind))
	f.out.Write(binary.BigEndian.AppendUint32(append(header, flags), stream))
	f.out.Write(payload)
}

// request opens a stream with a line such as "GET /", and headers as "name: value".
// The body of a POST is left open.
func (f *framer) request(line string, headers ...string) {
	method, path, _ := strings.Cut(line, " ")
	fields := []string{":method: " + method, ":scheme: https", ":authority: perch", ":path: " + path}
	if f.token != "" {
		fields = append(fields, "authorization: Bearer "+f.token)
	}
	f.block.Reset()
	for _, field := range append(fields, headers...) {
		name, value, _ := strings.Cut(field, ": ")
		_ = f.encoder.WriteField(hpack.HeaderField{Name: name, Value: value}) // a Buffer takes all
	}
	flags := byte(flagEndHeaders)
	if method != "POST" {
		flags |= flagEndStream
	}
	f.stream = (f.stream + 1) | 1
	f.frame(frameHeaders, flags, f.stream, f.block.Bytes())
}

// flush sends the frames so far, and reports whether the connection is still open.
func (f *framer) flush() bool {
	_, err := f.out.WriteTo(f.Conn)
	return err == nil
}
