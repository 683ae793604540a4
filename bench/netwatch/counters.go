package main

import (
	"os"
	"strconv"
	"strings"
	"time"
)

// logCounters prints each second what the kernel has counted: processor time that was used and that
// the hypervisor stole, TCP segments sent again, TCP timeouts, and packets that devices or UDP sockets dropped.
func logCounters() {
	before := readCounters()
	for range time.Tick(time.Second) {
		now := readCounters()
		rise := func(name string) int { return now[name] - before[name] }
		say(time.Now(), "counters busy_ms %d stolen_ms %d resent %d timeouts %d dropped %d",
			rise("busy"), rise("stolen"), rise("Tcp:RetransSegs"), rise("TcpExt:TCPTimeouts"), rise("dropped")+rise("Udp:RcvbufErrors"))
		before = now
	}
}

func readCounters() map[string]int {
	const tickMillis = 10
	counters := map[string]int{}
	cpu := readRows("/proc/stat")[0] // cpu user nice system idle iowait irq softirq steal
	counters["busy"] = tickMillis * sum(cpu[1], cpu[2], cpu[3], cpu[6], cpu[7])
	counters["stolen"] = tickMillis * sum(cpu[8])
	for _, device := range readRows("/proc/net/dev")[2:] {
		counters["dropped"] += sum(device[4], device[12]) // on receiving, and on sending
	}
	// In these two files a row of names is followed by a row of values.
	rows := append(readRows("/proc/net/snmp"), readRows("/proc/net/netstat")...)
	for i := 0; i+1 < len(rows); i += 2 {
		for j, name := range rows[i] {
			counters[rows[i][0]+name] = sum(rows[i+1][j])
		}
	}
	return counters
}

func readRows(path string) (rows [][]string) {
	text, err := os.ReadFile(path)
	check(err)
	for line := range strings.Lines(string(text)) {
		rows = append(rows, strings.Fields(line))
	}
	return rows
}

// sum adds up the words that are numbers.
func sum(words ...string) (total int) {
	for _, word := range words {
		n, _ := strconv.Atoi(word)
		total += n
	}
	return total
}
