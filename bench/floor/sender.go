package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A session is a sender's view of one host.
type session struct {
	net.Conn
	skew time.Duration // the host's clock less the sender's
}

func send() {
	ln, err := net.Listen("tcp", *listen)
	check(err)
	ln.(*net.TCPListener).SetDeadline(time.Now().Add(3 * time.Minute))
	sessions := make([]*session, *hosts)
	for i := range sessions {
		conn, err := ln.Accept()
		check(err)
		sessions[i] = &session{Conn: conn}
	}
	for _, s := range sessions {
		s.measureSkew()
	}
	begin := time.Now()
	var agreed int64 // local's senders run in step, so that they load the machine together
	if _, err := fmt.Sscan(os.Getenv("FLOOR_BEGIN"), &agreed); err == nil {
		begin = time.Unix(0, agreed)
	}
	for word := range strings.SplitSeq(*ticks, ",") {
		tick, err := time.ParseDuration(word)
		check(err)
		time.Sleep(time.Until(begin))
		run(sessions, tick)
		begin = begin.Add(*length + 3*time.Second)
	}
}

// measureSkew trusts the quickest of a few round trips.
func (s *session) measureSkew() {
	best := time.Hour
	for range 5 {
		var clock int64
		sent := time.Now()
		s.Write(frame(frameClock, 0))
		check(binary.Read(s, binary.BigEndian, &clock))
		if trip := time.Since(sent); trip < best {
			best, s.skew = trip, time.Unix(0, clock).Sub(sent.Add(trip/2))
		}
	}
}

// run sends changes at the rate, at most once a tick to each host, and prints one line.
func run(sessions []*session, tick time.Duration) {
	total, gap := int(length.Seconds())**rate, time.Second/time.Duration(*rate)
	begin, ownBefore, busyBefore := time.Now(), ownCPU(), machineCPU()
	var wg sync.WaitGroup
	for share := range slices.Chunk(sessions, (len(sessions)+*writers-1) / *writers) {
		wg.Go(func() {
			for sent := 0; sent < total; {
				time.Sleep(time.Until(begin.Add(time.Duration(sent) * gap)))
				sweep := time.Now()
				due := min(total, int(sweep.Sub(begin)/gap)+1)
				batch := frame(frameChanges, due-sent)
				for _, s := range share {
					s.Write(batch)
				}
				sent = due
				time.Sleep(time.Until(sweep.Add(tick)))
			}
		})
	}
	wg.Wait()
	took := time.Since(begin).Seconds()
	own, busy := (ownCPU()-ownBefore)/took, (machineCPU()-busyBefore)/took
	time.Sleep(time.Second)

	last := collect(sessions, total, begin, gap)
	slices.Sort(last)
	ms := func(q float64) float64 { return last[int(q*float64(total-1))].Seconds() * 1000 }
	fmt.Printf("tick %-6v hosts %d  last host: p50 %.1f ms  p99 %.1f ms  max %.1f ms  cores: sender %.2f, machine %.1f\n",
		tick, len(sessions), ms(0.5), ms(0.99), ms(1), own, busy)
}

// collect asks the hosts for their notes, and returns how long each change took to the last of them.
func collect(sessions []*session, total int, begin time.Time, gap time.Duration) []time.Duration {
	last := make([]time.Duration, total)
	for _, s := range sessions {
		var size uint32
		s.Write(frame(frameReport, 0))
		check(binary.Read(s, binary.BigEndian, &size))
		notes := make([]byte, size)
		_, err := io.ReadFull(s, notes)
		check(err)
		change := 0
		for note := range slices.Chunk(notes, noteSize) {
			came := time.Unix(0, int64(binary.BigEndian.Uint64(note[4:]))).Sub(begin) - s.skew
			for range binary.BigEndian.Uint32(note) {
				last[change] = max(last[change], came-time.Duration(change)*gap)
				change++
			}
		}
		if change != total {
			log.Fatalf("a host got %d of %d changes", change, total)
		}
	}
	return last
}

func frame(kind byte, count int) []byte {
	b := binary.BigEndian.AppendUint32([]byte{kind}, uint32(count))
	return append(b, make([]byte, count*changeSize)...)
}

// ownCPU returns the CPU seconds that this process has used.
func ownCPU() float64 {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds()
}

// machineCPU returns the CPU seconds that the whole machine has used.
func machineCPU() float64 {
	stat, err := os.ReadFile("/proc/stat")
	check(err)
	var user, nice, system, idle, iowait, irq, softirq float64
	_, err = fmt.Sscanf(string(stat), "cpu %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &iowait, &irq, &softirq)
	check(err)
	return (user + nice + system + irq + softirq) / 100
}
