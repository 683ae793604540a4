package gateway

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// bird talks to BIRD 2 through its control socket, as birdc does.
//
// BIRD is the operator's. Its command 'configure' reads all files again, enables protocols that were disabled, and
// cancels a pending undo. So the file that BIRD includes never changes, and routes reach it through a table of Linux's.
type bird struct {
	socket, file string

	mu         sync.Mutex
	configured bool // This process has had BIRD read the file. From then on BIRD does so unasked, whenever it starts.
}

// protocols is the included file's text for one family: the suffix, the channel, the main table, announcedTable, routersTable and lastResortHops.
const protocols = `
# The routes to announce, which perch gateway puts into a table of Linux's.
%[2]s table perch_announced%[1]s;
filter perch_origin%[1]s { if defined(krt_hoplimit) && krt_hoplimit = %[6]d then bgp_origin = ORIGIN_INCOMPLETE; accept; } # a last resort
protocol kernel perch%[1]s { kernel table %[4]d; learn; %[2]s { table perch_announced%[1]s; import filter perch_origin%[1]s; export none; preference 210; }; }
protocol pipe perch_announced_pipe%[1]s { table %[3]s; peer table perch_announced%[1]s; import all; export none; }

# All other routes, for its connections to the API.
%[2]s table perch_outward%[1]s;
protocol pipe perch_outward_pipe%[1]s { table %[3]s; peer table perch_outward%[1]s; import none; export where proto != "perch%[1]s"; }
protocol kernel perch_outward_kernel%[1]s { kernel table %[5]d; merge paths on; %[2]s { table perch_outward%[1]s; import none; export all; }; }
`

// writeFile writes the file that BIRD's configuration includes.
func (b *bird) writeFile() error {
	// Release 87a1b11d has a second file, such as routes6.conf, which would define perch6 as well.
	extension := filepath.Ext(b.file)
	if err := os.Truncate(strings.TrimSuffix(b.file, extension)+"6"+extension, 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	text := "# perch gateway writes this file.\n"
	for _, f := range []family{ipv4, ipv6} {
		text += fmt.Sprintf(protocols, f.suffix, f.channel, f.master, announcedTable, routersTable, lastResortHops)
	}
	return replaceFile(b.file, []byte(text))
}

// configureOnce is for a BIRD that started before the file was written. No BGP session is reset by it.
func (b *bird) configureOnce() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.configured {
		return fmt.Errorf("BIRD's configuration must include %s", b.file)
	}
	_, err := b.ask("configure")
	b.configured = err == nil
	return err
}

// rescan has BIRD read announcedTable. Linux also tells it of each change, but drops such messages when there are many.
func (b *bird) rescan(f family) error {
	_, err := b.ask("reload in perch" + f.suffix)
	return err
}

// unicastRoute matches a line of 'show route', and captures the name of the route's protocol.
var unicastRoute = regexp.MustCompile(`\sunicast \[(\S+) `)

// awaitWithdrawal returns once BIRD has no route left to announce, cannot be asked, or ctx has ended.
func (b *bird) awaitWithdrawal(ctx context.Context, f family) {
	for ctx.Err() == nil {
		lines, _ := b.askUntil("show route table perch_announced"+f.suffix, unicastRoute.MatchString)
		if !slices.ContainsFunc(lines, unicastRoute.MatchString) {
			return
		}
		time.Sleep(tick)
	}
}

// hasRouter reports whether some BGP session is established, and has brought a route of the family that can carry packets.
// One whose next hop BIRD cannot resolve is not unicast, but unreachable.
func (b *bird) hasRouter(f family) (bool, error) {
	lines, err := b.ask("show protocols")
	if err != nil {
		return false, err
	}
	included, established := false, map[string]bool{}
	for _, line := range lines {
		if words := strings.Fields(line); len(words) > 1 {
			included = included || words[0] == "perch_outward_pipe"+f.suffix
			established[words[0]] = words[1] == "BGP" && words[len(words)-1] == "Established"
		}
	}
	if !included {
		return false, b.configureOnce()
	}
	isUsable := func(line string) bool {
		route := unicastRoute.FindStringSubmatch(line)
		return route != nil && established[route[1]]
	}
	lines, err = b.askUntil("show route table perch_outward"+f.suffix, isUsable)
	return slices.ContainsFunc(lines, isUsable), err
}

// ask returns the lines of the reply to a command.
func (b *bird) ask(command string) ([]string, error) {
	return b.askUntil(command, func(string) bool { return false })
}

// askUntil hangs up after the first line that is enough.
func (b *bird) askUntil(command string, isEnough func(line string) bool) ([]string, error) {
	conn, err := net.DialTimeout("unix", b.socket, patience)
	if err != nil {
		return nil, fmt.Errorf("BIRD does not run, or this user may not use its socket: %w", err)
	}
	defer conn.Close()
	in := bufio.NewScanner(conn)
	err = conn.SetDeadline(time.Now().Add(patience))
	if err == nil {
		_, err = readReply(in, isEnough) // the greeting
	}
	if err == nil {
		_, err = fmt.Fprintln(conn, command)
	}
	var lines []string
	if err == nil {
		lines, err = readReply(in, isEnough)
	}
	if err != nil {
		return nil, fmt.Errorf("BIRD, asked to %s: %w", command, err)
	}
	return lines, nil
}

// readReply strips the codes. A line begins with four digits and a hyphen, or with a space if it
// repeats the code. The last line has a space after its digits, and those from 8000 on are errors.
func readReply(in *bufio.Scanner, isEnough func(line string) bool) (lines []string, err error) {
	for in.Scan() {
		line := in.Text()
		switch {
		case len(line) < 5 || line[0] == ' ':
			lines = append(lines, strings.TrimPrefix(line, " "))
		case line[4] == '-':
			lines = append(lines, line[5:])
		case line[0] >= '8':
			return nil, fmt.Errorf("%s", line[5:])
		default:
			return append(lines, line[5:]), nil
		}
		if isEnough(lines[len(lines)-1]) {
			return lines, nil
		}
	}
	return nil, cmp.Or(in.Err(), io.ErrUnexpectedEOF)
}
