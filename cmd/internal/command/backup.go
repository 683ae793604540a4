package command

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
	"github.com/kestrel-mobile/perch/internal/cli/enrol"
	"github.com/kestrel-mobile/perch/internal/control/backup"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save all that the control servers hold in a new file",
		Long: `Save all that the control servers hold in a new file: tenants, hosts, VMs, tokens,
and the CA with its key. Keep it as secret as the servers. Writes go on meanwhile.

If FILE is -, the backup goes to standard output, which must not be a terminal.`,
		Example: "  perch backup perch-2027-01-04.backup\n  perch backup - | gpg --encrypt --recipient ops > perch.backup.gpg",
		Args:    Exactly(1),
	}
	return clientCommand(cmd, func(ctx context.Context, c *cli.Cluster, args []string) (api.BackupInfo, error) {
		toStdout := args[0] == "-"
		if toStdout && term.IsTerminal(int(os.Stdout.Fd())) {
			return api.BackupInfo{}, errors.New("a backup holds the CA's key, so it is not written to a terminal: name a file, or pipe it to a program")
		}
		b, err := c.Backup(ctx)
		if err != nil {
			return api.BackupInfo{}, err
		}
		if toStdout {
			cmd.SetOut(os.Stderr) // the summary must not become part of the backup
			return b.BackupInfo, json.NewEncoder(os.Stdout).Encode(b)
		}
		return b.BackupInfo, backup.Save(args[0], b)
	}, func(w io.Writer, info api.BackupInfo) {
		fmt.Fprintf(w, "Saved %s.\nThe file holds the CA's key, so keep it secret.\n", describeBackup(info))
	})
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE --name NAME --address IP",
		Short: "Make this machine the one control server of a cluster that has lost its own",
		Long: `Make this machine the one control server of a cluster that has lost its own, with
the state in a backup. All that was saved since is given up. Reflectors and hosts
keep running, and go back to that state once the new server starts. The backup's
tokens stay good, except those that were revoked since. If the reflectors cannot
tell which those are, all are revoked.

It refuses while an old control server runs, starts nothing, and overwrites no node.
If FILE is -, the backup is read from standard input.`,
		Example: "  perch restore perch-2027-01-04.backup --name control-5 --address 10.0.0.5\n  perch restore perch-2027-01-04.backup --check",
		Args:    Exactly(1),
	}
	var o enrol.Restoration
	self, out, flags := nodeFlags(cmd), OutputFlag(cmd), cmd.Flags()
	flags.StringVar(&o.DataDir, "data-dir", node.DefaultDataDir, "the empty `DIR` to put the state in")
	flags.StringSliceVar(&o.Forget, "forget", nil, "remove the reflector with this `NAME`, which is gone for good")
	// --keep-tokens is off by default. It spares issuing every token again when the reflectors cannot tell which were
	// revoked; that gain was not measured. It is off as it makes revoked tokens good again. Turn it on only if you
	// know that none was revoked since the backup. See journal/bugs/87-restore-revokes-every-token.md.
	flags.BoolVar(&o.KeepTokens, "keep-tokens", false, "leave the backup's tokens good, even those that were revoked since")
	flags.BoolVar(&o.Reopen, "reopen", false, "give VMs the backup's security groups, even what has been closed since")
	// --revoke-tokens is off by default. With it, no stolen reflector can hide a revocation; there is no figure for
	// that. It is off as it locks every caller out until it has a new token. Turn it on if a reflector may have been
	// stolen. See journal/bugs/88-only-witness-hides-a-revocation.md.
	flags.BoolVar(&o.RevokeTokens, "revoke-tokens", false, "revoke all the backup's tokens")
	cmd.MarkFlagsMutuallyExclusive("keep-tokens", "revoke-tokens")
	// --hosts-since is off by default. It keeps the ids of N later hosts from being issued again; that gain was not
	// measured. It is off as reflectors and hosts prove the highest id, and 1,024 more are skipped. Give it if more
	// than that joined, every reflector has lost its disk, and every host has booted. See journal/copied-disks.md and
	// journal/rollback.md.
	flags.Uint32Var(&o.HostsSince, "hosts-since", 0, "at most `N` hosts have joined since the backup; needed only above 1024, and if every reflector has lost its disk and every host has restarted")
	rosterFile := flags.String("roster", "", "a host's or reflector's roster.json `FILE`, if the backup's reflectors have been replaced")
	settings := flags.String("config", "", "write the client settings to this `FILE`, not ~/.config/perch/client.json ($PERCH_CONFIG)")
	check := flags.Bool("check", false, "only read the backup, and say what it holds")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		contents, err := backup.Open(args[0])
		if err != nil {
			return err
		}
		if *check {
			return out.Print(contents.BackupInfo, func(w io.Writer) { fmt.Fprintf(w, "It is sound, and has %s.\n", describeBackup(contents.BackupInfo)) })
		}
		if *rosterFile != "" {
			if o.Roster, err = node.ReadRoster(*rosterFile); err != nil {
				return err
			}
		}
		o.Options, o.Settings = *self, cli.SettingsPath(*settings)
		made, err := enrol.Restore(cmd.Context(), contents, o)
		if err != nil {
			return err
		}
		return out.Print(made, func(w io.Writer) {
			describeRestored(w, o, made)
			if at := contents.State.Level(); at < level.Highest {
				fmt.Fprintf(w, "\nThe cluster is at its backup's level, %d. Run 'perch upgrade finish' before you repeat the starts.\n", at)
			}
		})
	}
	return cmd
}

func describeRestored(w io.Writer, o enrol.Restoration, r enrol.Restored) {
	fmt.Fprintf(w, "Restored %s.\n%s is the one control server of epoch %d.\n\n", describeBackup(r.Backup), r.Name, r.Epoch)
	kept, revoked := strings.Join(r.KeptTokens, ", "), strings.Join(r.RevokedTokens, ", ")
	switch {
	case revoked == "":
	case o.RevokeTokens:
		fmt.Fprintf(w, "These tokens are revoked: %s.\n\n", revoked)
	case r.Unvouched != "":
		fmt.Fprintf(w, "Nobody can tell which tokens were revoked since the backup, because %s.\nSo all are revoked: %s.\n"+
			"Create afresh those that you need. Or empty the two directories, and restore again with --keep-tokens.\n\n", r.Unvouched, revoked)
	default:
		fmt.Fprintf(w, "These tokens have ended since the backup, and stay revoked: %s.\n\n", revoked)
	}
	switch {
	case kept == "":
	case o.KeepTokens:
		fmt.Fprintf(w, "These tokens are good again, even if they were revoked since: %s.\nRevoke those again as soon as the server runs.\n\n", kept)
	default:
		fmt.Fprintf(w, "These tokens are still good: %s.\n\n", kept)
	}
	if len(r.RemovedEdges) > 0 {
		fmt.Fprintf(w, "These edges or their reflectors were removed since the backup, and stay removed: %s.\n\n", strings.Join(r.RemovedEdges, ", "))
	}
	if len(r.NarrowedGroups) > 0 {
		fmt.Fprintf(w, "These security groups were narrowed since the backup, and stay so: %s.\n\n", strings.Join(r.NarrowedGroups, ", "))
	}
	if len(r.RegroupedVMs) > 0 {
		fmt.Fprintf(w, "These VMs had changed their groups since the backup, and get only what both states allow: %s.\n\n", strings.Join(r.RegroupedVMs, ", "))
	}
	if r.MayReopen != "" {
		fmt.Fprintf(w, "What security groups have closed since the backup is open again, because %s.\n\n", r.MayReopen)
	}
	fmt.Fprintf(w, `Start it:
%s
Then:
  - invite more control servers;
  - repeat the changes of security groups since the backup;
  - repeat the stops, moves and starts since the backup. Give each start its
    --groups, and the --address, --port and --mac that its guest has;
  - remove the hosts that you had removed since: they are back;
  - join the hosts that came since afresh, with a new invitation. Keep libvirt/
    when you empty their node directories.

%s now leads to the new server, with a new admin's token.
`, r.HowToStart(), r.Client)
}

func describeBackup(b api.BackupInfo) string {
	return fmt.Sprintf("%s, %s and %s, as of seq %d at %s",
		cli.Count(b.Tenants, "tenant"), cli.Count(b.Hosts, "host"), cli.Count(b.VMs, "VM"), b.Seq, b.Taken.Local().Format(time.DateTime))
}
