package kernel

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/google/nftables"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// The guard closes a port that appears while there is neither an agent nor a filter, as after "nft flush ruleset".
// Its tables belong to the netlink socket that made them. Nothing else can change or flush them, and they go when that is closed.
//
// Linux also refuses a whole file of rules that names them, which would leave a host whose firewall is a saved "nft list ruleset"
// with none. So their name ends in a space, which nft prints and does not read back. The copies that it then makes go when it exits.
const guardName = "perch-guard "

// tableOwned is NFT_TABLE_F_OWNER.
const tableOwned = 2

// ErrGuarded is what Remove says once it has taken out all but the guard.
var ErrGuarded = errors.New("all is removed but the tables perch-guard, which systemd holds: run 'systemctl stop perch-filter'")

func guardTables() []table {
	const unguarded = "the port has no program yet"
	return []table{{&nftables.Table{Name: guardName, Family: nftables.TableFamilyINet}, nil, []chain{
		hooked("prerouting", unix.NF_INET_PRE_ROUTING, first+1, line(unguarded, fromPort, drop)),
		hooked("input", unix.NF_INET_LOCAL_IN, first+1, line(unguarded, fromPort, drop)),
		hooked("forward", unix.NF_INET_FORWARD, first+1, line("the underlay must not reach a VM", toPort, drop)),
		hooked("output", unix.NF_INET_LOCAL_OUT, first+1, line("the host must not reach a VM", toPort, drop)),
	}}, {&nftables.Table{Name: guardName, Family: nftables.TableFamilyARP}, nil, []chain{
		hooked("input", arpIn, first+1, line(unguarded, fromPort, drop)),
	}}}
}

// Guard makes the guard, which lasts for as long as any process has the returned file open.
// The file is nil if the guard is there already.
func Guard() (*os.File, error) {
	f, err := dialFilter()
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if f.guarded() {
		return nil, nil
	}
	for _, t := range guardTables() {
		if err := f.makeOwned(t); err != nil {
			return nil, fmt.Errorf("making the nftables table %q: %w", guardName, err)
		}
	}
	var owner int
	err = f.call(func(fd int) (err error) {
		owner, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(owner), guardName), nil
}

// LacksGuard reports whether the last Poll did not find the guard. Any goroutine may call it.
func (k *Kernel) LacksGuard() bool { return k.noGuard.Load() }

func (f *filter) guarded() bool {
	t, err := f.nft.ListTableOfFamily(guardName, nftables.TableFamilyINet)
	return err == nil && t.Flags != 0
}

// makeOwned replaces any table of that name, which a ruleset that was saved as JSON may have brought.
func (f *filter) makeOwned(t table) error {
	f.erase(t.Table)
	if err := f.commit(); err != nil {
		return err
	}
	// The library cannot give a table flags.
	const newTable = unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_NEWTABLE
	batch := []byte{unix.AF_UNSPEC, unix.NFNETLINK_V0, 0, unix.NFNL_SUBSYS_NFTABLES}
	owned := body([]byte{byte(t.Family), unix.NFNETLINK_V0, 0, 0},
		textAttr(unix.NFTA_TABLE_NAME, t.Name), bytesAttr(unix.NFTA_TABLE_FLAGS, binary.BigEndian.AppendUint32(nil, tableOwned)))
	_, err := f.SendMessages([]netlink.Message{
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_BEGIN, Flags: netlink.Request}, Data: batch},
		{Header: netlink.Header{Type: newTable, Flags: netlink.Request | netlink.Create | netlink.Acknowledge}, Data: owned},
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_END, Flags: netlink.Request}, Data: batch},
	})
	if err == nil {
		_, err = f.Receive()
	}
	if err != nil {
		return err
	}
	return cmp.Or(f.addContents(t), f.commit())
}
