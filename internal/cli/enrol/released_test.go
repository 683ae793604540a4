package enrol_test

import (
	"archive/zip"
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/store/disk"
)

// These tests open what earlier releases wrote: see testdata/releases/README.md.

var record = flag.String("record", "", "first record the release in `NAME=DIR`, by running its programs")

// recordedNet is in the recorded rosters and certificates, so only one recorded cluster can run at a time.
const recordedNet = "127.78.0"

// restoredServer is the number in the name and the address of the server that a backup is restored to.
const restoredServer = 4

func TestWhatAReleaseStoredOpensWhole(t *testing.T) {
	t.Parallel()
	if name, bin, ok := strings.Cut(*record, "="); ok {
		recordRelease(t, bin, filepath.Join("testdata/releases", name+".zip"))
	}
	archives := must(filepath.Glob("testdata/releases/*.zip"))
	if len(archives) == 0 {
		t.Fatal("the test data is missing")
	}
	for _, archive := range archives {
		name := strings.TrimSuffix(filepath.Base(archive), ".zip")
		t.Run(name+"/bytes", func(t *testing.T) { unpack(t, archive).checkStoredBytes() })
		t.Run(name+"/directories", func(t *testing.T) { unpack(t, archive).checkDirectories() })
		t.Run(name+"/backup", func(t *testing.T) { unpack(t, archive).checkBackup() })
	}
	t.Run("going back after the finish", func(t *testing.T) {
		unpack(t, "testdata/releases/"+wire.PreviousRelease.Version+".zip").checkGoingBack(labtest.Previous(t))
	})
}

// checkStoredBytes replays each server's disk with no cluster around it.
func (s *site) checkStoredBytes() {
	const position, envelope = 16, 24 // what the store puts before a snapshot, and before a command
	mask := route.NewPortMask(must(node.Open(filepath.Join(s.dir, "control-1"), pki.Control)).ClusterID())
	for _, server := range []string{"control-1-data", "control-2-data", "control-3-data"} {
		snapshot := must(fs.Glob(os.DirFS(s.dir), server+"/snapshots/*"))[0]
		var meta raft.SnapshotMeta
		must(0, json.Unmarshal([]byte(s.read(snapshot+"/meta.json")), &meta))
		stored := s.read(snapshot + "/state.bin")[position:]
		state := must(intent.Restore(strings.NewReader(stored)))
		state.PortMask = mask
		if encoded(state.Snapshot()) != stored {
			s.Errorf("%s: the snapshot is written otherwise than it was, so the server could not go back", server)
		}

		log := must(disk.OpenLog(filepath.Join(s.dir, server, "log")))
		defer log.Close()
		var keyed []intent.Command
		var answers [][]api.Result
		_, last := log.Bounds()
		for index := meta.Index + 1; index <= last; index++ {
			var entry raft.Log
			must(0, log.GetLog(index, &entry))
			if entry.Type != raft.LogCommand || len(entry.Data) == envelope {
				continue
			}
			cmd := must(intent.DecodeCommand(entry.Data[envelope:]))
			if !bytes.Equal(cmd.Encode(), entry.Data[envelope:]) {
				s.Errorf("%s: entry %d is encoded otherwise than it was: %+v", server, index, cmd)
			}
			cmd.Term = entry.Term
			reply := state.Apply(cmd)
			if len(cmd.Ops) > 0 && cmd.Ops[0].Key != "" {
				keyed = append(keyed, cmd)
				answers = append(answers, reply.Results)
			}
		}

		want := s.savedCheckpoint()
		want.Proof = 0
		if got := state.Lineage().Checkpoint; got != want {
			s.Errorf("%s: the log leads to the checkpoint %+v, and once led to %+v", server, got, want)
		}
		if encoded(state.Snapshot().WithoutPast()) != string(s.savedBackup().Files["intent"]) {
			s.Errorf("%s: the log leads to another state than the one that was backed up", server)
		}

		state.Apply(intent.Command{At: keyed[0].At, Raise: level.Highest})
		raised := state.Seq() // the members of prefixes get their aliases with the level
		state = must(intent.Restore(strings.NewReader(encoded(state.Snapshot()))))
		state.PortMask = mask
		for i, cmd := range keyed {
			if got := state.Apply(cmd).Results; !reflect.DeepEqual(got, answers[i]) || state.Seq() != raised {
				s.Fatalf("%s: after a snapshot at the highest level, a repeat of %+v gets %+v", server, cmd.Ops, got)
			}
		}
	}
}

// checkDirectories starts every node on what it had stored.
func (s *site) checkDirectories() {
	s.startRecorded("control", "reflector", "host")
	for n := 1; n <= 3; n++ {
		s.answersAsRecorded(n)
	}
	s.deliversToEveryVM()

	s.finishUpgrade()
	s.stopAll()
	s.startRecorded("control", "reflector", "host")
	s.answersAsRecorded(1)
	s.isAtLevel(level.Highest)
	s.deliversToEveryVM()
	s.run("perch vm move blue/home-1 host-3")
	s.deliversToEveryVM()
}

func (s *site) checkBackup() {
	s.startRecorded("reflector", "host")
	s.restoreRecorded()
	s.finishUpgrade()
	s.run("perch vm move blue/home-1 host-3")
	s.deliversToEveryVM()
}

// checkGoingBack does what docs/upgrading.md says, with the programs of the previous release.
func (s *site) checkGoingBack(previous string) {
	s.startRecorded("control", "reflector", "host")
	s.finishUpgrade()
	s.run("perch vm move blue/home-1 host-3")
	s.run("perch backup new-backup")
	s.awaitLabels(int(level.Highest), "control-1", "reflector-1", "reflector-2")
	s.stopAll()

	current := s.bin
	s.bin = previous
	s.fails("perch restore new-backup --check", "a newer Perch wrote")
	for _, role := range []string{"control", "reflector"} {
		before := s.filesIn(role + "-1-data")
		s.fails(fmt.Sprintf("perch %s --node-dir %[1]s-1 --data-dir %[1]s-1-data", role), "Nothing was changed: run the newer Perch")
		if !maps.Equal(before, s.filesIn(role+"-1-data")) {
			s.Errorf("the previous release changed the directory of %s-1", role)
		}
	}

	s.bin = current
	s.startRecorded("control", "reflector", "host")
	s.deliversToEveryVM() // so reflectors and hosts know of the higher level
	for n := 1; n <= 3; n++ {
		s.stop(fmt.Sprint("control-", n))
	}
	s.restoreRecorded()
	s.isAtLevel(wire.PreviousRelease.Highest)
	s.awaitLabels(int(wire.PreviousRelease.Highest), "control-4", "reflector-1", "reflector-2")

	s.bin = previous
	for _, name := range []string{"host-1", "reflector-1", "control-4", "reflector-2", "host-2", "host-3"} {
		s.stop(name)
		s.again(name)
		s.deliversToEveryVM()
	}
	s.answersAsRecorded(restoredServer)
}

// unpack returns a site with a release's directories, and this release's programs.
func unpack(t *testing.T, archive string) *site {
	s := newSiteAt(t, labtest.RaceBin(t), recordedNet)
	zipped := must(zip.OpenReader(archive))
	defer zipped.Close()
	must(0, os.CopyFS(s.dir, zipped))
	must(0, os.Chmod(filepath.Join(s.dir, settingsFile), 0o600))
	s.redateCertificates()
	s.restamp()
	return s
}

// restamp makes the data directories pass for the disks that their nodes left. A cluster of copies would wait for an override.
func (s *site) restamp() {
	for _, pattern := range []string{"control-?-data/vote", "reflector-?-data/witness"} {
		for _, path := range must(filepath.Glob(filepath.Join(s.dir, pattern))) {
			stamp := disk.Stamp(filepath.Join(filepath.Dir(path), "stamp"))
			must(0, stamp.Renew())
			var fields map[string]json.RawMessage
			cell := must(disk.OpenCell(path, &fields))
			fields["Stamp"] = fmt.Append(nil, stamp.Time())
			must(0, errors.Join(cell.Store(fields), cell.Close()))
		}
	}
}

// redateCertificates signs every certificate again for today, so that the test data never expires. Keys and names stay.
func (s *site) redateCertificates() {
	authority := must(tls.X509KeyPair([]byte(s.read("control-1/"+pki.AuthorityFile)), []byte(s.read("control-1/"+pki.AuthorityKeyFile))))
	redated := func(file string) []byte {
		cert := must(pki.ParseCertificate([]byte(s.read(file))))
		cert.NotBefore = time.Now().Add(-time.Hour)
		cert.NotAfter = cert.NotBefore.Add(pki.DefaultLife)
		return pki.CertificatePEM(must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, cert, authority.Leaf, cert.PublicKey, authority.PrivateKey)))))
	}
	write := func(file string, content []byte) { must(0, os.WriteFile(filepath.Join(s.dir, file), content, 0o600)) }

	ca := redated("control-1/" + pki.AuthorityFile)
	for name := range recordedNodes {
		write(name+"/"+pki.AuthorityFile, ca)
		write(name+"/"+pki.CertificateFile, redated(name+"/"+pki.CertificateFile))
	}
	var settings map[string]any
	must(0, json.Unmarshal([]byte(s.read(settingsFile)), &settings))
	settings["ca"] = string(ca)
	write(settingsFile, must(json.Marshal(settings)))
	backup := s.savedBackup()
	backup.Files[pki.AuthorityFile] = ca
	backup.SHA256 = backup.Sum()
	write("backup", must(json.Marshal(backup)))
}

// savedBackup also checks the backup's sum.
func (s *site) savedBackup() (b api.Backup) {
	must(0, json.Unmarshal([]byte(s.read("backup")), &b))
	return must(b, b.Verify())
}

func (s *site) savedCheckpoint() (c route.Checkpoint) {
	must(0, json.Unmarshal([]byte(s.read("reflector-1-data/checkpoint.json")), &c))
	return c
}

func encoded(snap *intent.Snapshot) string {
	var text strings.Builder
	must(snap.WriteTo(&text))
	return text.String()
}

func (s *site) filesIn(dir string) map[string]string {
	files := map[string]string{}
	must(0, fs.WalkDir(os.DirFS(s.dir), dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = s.read(path)
		}
		return err
	}))
	return files
}

func (s *site) startRecorded(roles ...string) {
	for name := range recordedNodes {
		role, _, _ := strings.Cut(name, "-")
		line := fmt.Sprintf("perch %s --node-dir %s --data-dir %[2]s-data", role, name)
		if role == "host" {
			line = "perch-host --node-dir " + name
		}
		if slices.Contains(roles, role) {
			s.start(name, "it:\n  "+line, "")
		}
	}
}

// restoreRecorded starts control-4 from the recorded backup, beside the recorded reflectors.
func (s *site) restoreRecorded() {
	s.Helper()
	var advice string
	s.eventually("the reflectors have started, and the restore succeeds", func() bool {
		var err error
		advice, err = s.try("perch restore backup --node-dir control-4 --data-dir control-4-data --name control-4 --address IP.4")
		s.Log(advice, err)
		return err == nil
	})
	s.start("control-4", advice, "")
	s.answersAsRecorded(restoredServer)
	s.deliversToEveryVM()
}

// lostInARestore is true of what a backup does not keep: idempotency keys and the history. A restore also changes the members, and adds a token.
func lostInARestore(e exchange) bool {
	return e.Key != "" || strings.HasSuffix(e.Request, "/history") || e.Request == "GET /v1/members" || e.Request == "GET /v1/tokens"
}

func (s *site) finishUpgrade() {
	s.Helper()
	s.awaitHosts(3)
	s.eventually("the upgrade is finished", func() bool {
		_, err := s.try("perch upgrade finish")
		return err == nil
	})
}

func (s *site) isAtLevel(want level.Level) {
	s.Helper()
	client := s.client()
	defer client.Close()
	if got := must(client.Version(s.Context())).Level; got != int(want) {
		s.Errorf("the cluster is at level %d, and should be at %d", got, want)
	}
}

func (s *site) awaitLabels(format int, nodes ...string) {
	s.Helper()
	for _, name := range nodes {
		s.eventually(fmt.Sprint(name, " has format ", format), func() bool {
			return strings.Contains(s.read(name+"-data/label.json"), fmt.Sprintf(`"format":%d,`, format))
		})
	}
}

func (s *site) deliversToEveryVM() {
	s.Helper()
	s.awaitHosts(3)
	client := s.client()
	defer client.Close()
	blue := must(client.Tenant(s.Context(), "blue"))
	for _, vm := range must(client.VMs(s.Context(), "blue")) {
		s.goesTo(blue, api.Change{VM: vm}, must(client.Host(s.Context(), vm.Host)).ID, 1, 2, 3)
	}
}

// answersAsRecorded repeats the recorded requests to the server at address n.
// The reads come last, so they also show that no write was done again.
func (s *site) answersAsRecorded(n int) {
	s.Helper()
	s.eventually("the server answers", func() bool {
		got, _ := s.send(n, exchange{Request: "GET /v1/tenants"})
		return got.Status == http.StatusOK
	})
	var exchanges []exchange
	must(0, json.Unmarshal([]byte(s.read(exchangesFile)), &exchanges))
	for _, want := range exchanges {
		if n == restoredServer && lostInARestore(want) {
			continue
		}
		var got exchange
		s.eventually(want.Request+" gets an answer", func() bool {
			got = must(s.send(n, want))
			return got.Status < http.StatusInternalServerError // as a client would, it tries again during an election
		})
		if n == restoredServer { // a new epoch gives every VM a new seq
			want.Answer = regexp.MustCompile(`"seq": \d+,`).ReplaceAll(want.Answer, nil)
		}
		var gotAnswer, wantAnswer any
		must(0, json.Unmarshal(got.Answer, &gotAnswer))
		must(0, json.Unmarshal(want.Answer, &wantAnswer))
		if want.Request == "GET /v1/tokens" {
			dropTokensThatExpire(gotAnswer)
			dropTokensThatExpire(wantAnswer)
		}
		if want.Request == "GET /v1/members" { // they now run another release
			for _, member := range wantAnswer.(map[string]any)["items"].([]any) {
				delete(member.(map[string]any), "version")
				delete(member.(map[string]any), "highest_level")
			}
		}
		if n == restoredServer && want.Status == http.StatusUnauthorized {
			// Once the recording is a day old, the restore's new token makes the server forget why others ended.
			delete(wantAnswer.(map[string]any), "detail")
		}
		if got.Status != want.Status || !onlyGainsFields(wantAnswer, gotAnswer) {
			s.Errorf("%s %s\ngets     %d %v\nonce got %d %v", want.Request, want.Body, got.Status, gotAnswer, want.Status, wantAnswer)
		}
	}
}

// dropTokensThatExpire leaves the part of a decoded list that does not depend on today's date. checkStoredBytes covers the rest.
func dropTokensThatExpire(list any) {
	page := list.(map[string]any)
	tokens, _ := page["items"].([]any)
	page["items"] = slices.DeleteFunc(tokens, func(token any) bool { return token.(map[string]any)["expires"] != nil })
}

// onlyGainsFields reports whether two decoded JSON values are equal, but for fields that only the later one has.
func onlyGainsFields(earlier, later any) bool {
	switch earlier := earlier.(type) {
	case map[string]any:
		fields, ok := later.(map[string]any)
		for name, value := range earlier {
			ok = ok && onlyGainsFields(value, fields[name])
		}
		return ok
	case []any:
		items, ok := later.([]any)
		return ok && slices.EqualFunc(earlier, items, onlyGainsFields)
	}
	return earlier == later
}
