package diagnosis

import "fmt"

func (r *report) rollback(c Cluster) {
	back := c.Status.Rollback
	if back == nil {
		return
	}
	const goOn = "If the newer disks still exist, stop every control server and reflector, and put those back. " +
		"Otherwise give the missing changes up: run 'perch control override --accept-data-loss' on one control server, " +
		"or see 'perch restore --help' if a backup is newer. Then repeat the missing changes, and revoke again any token that was revoked since. "
	r.failure("rolled_back",
		fmt.Sprintf("the cluster has halted: the servers' disks were rolled back, and some node holds saved changes that they lack (up to seq %d; the servers' own history ends at %d)", back.LostSeq, back.Seq),
		goOn+stillForwarding)
}
