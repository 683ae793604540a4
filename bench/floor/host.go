package main

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"time"
)

// host answers one sender until that hangs up.
func host() {
	conn, err := net.Dial("tcp", *connect)
	for tries := 0; err != nil && tries < 60; tries++ {
		time.Sleep(time.Second)
		conn, err = net.Dial("tcp", *connect)
	}
	check(err)
	conn.SetDeadline(time.Now().Add(10 * time.Minute))
	in := bufio.NewReader(conn)
	var notes []byte
	var head [5]byte
	for {
		if _, err := io.ReadFull(in, head[:]); err != nil {
			return
		}
		count, now := binary.BigEndian.Uint32(head[1:]), uint64(time.Now().UnixNano())
		switch head[0] {
		case frameClock:
			conn.Write(binary.BigEndian.AppendUint64(nil, now))
		case frameChanges:
			in.Discard(int(count) * changeSize)
			notes = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(notes, count), now)
		case frameReport:
			conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(notes))), notes...))
			notes = notes[:0]
		}
	}
}
