package cli

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
)

func TestSettingsThatFollowTheServersKeepWhoMayUseThem(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.ServersHeader, "2 https://"+r.Host)
		fmt.Fprint(w, "{}")
	}))
	defer server.Close()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	const aclName = "system.posix_acl_access"
	// The owner may read and write, user 1235 may read, and nobody else may do anything.
	acl := []byte("\x02\x00\x00\x00" + "\x01\x00\x06\x00\xff\xff\xff\xff" + "\x02\x00\x04\x00\xd3\x04\x00\x00" +
		"\x04\x00\x00\x00\xff\xff\xff\xff" + "\x10\x00\x04\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff")
	rights := func(path string) string {
		info, err := os.Lstat(path)
		must(err)
		owner, acl := info.Sys().(*syscall.Stat_t), make([]byte, 64)
		_, _ = unix.Lgetxattr(path, aclName, acl) // it may have none
		return fmt.Sprintf("%v %d:%d %x", info.Mode(), owner.Uid, owner.Gid, bytes.TrimRight(acl, "\x00"))
	}
	for _, kind := range []string{"shared", "with an ACL", "linked", "read-only"} {
		file := filepath.Join(t.TempDir(), "client.json")
		ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
		must(Settings{Directory: api.Directory{Version: 1, Servers: []string{server.URL}}, CA: string(ca), Token: "secret"}.Save(file))
		named, want := file, uint64(2)
		switch kind {
		case "shared":
			_ = os.Chown(file, 1234, 1234) // only root can
			must(os.Chmod(file, 0o640))
		case "with an ACL":
			_ = unix.Setxattr(file, aclName, acl, 0) // not every file system has them
		case "linked":
			named += ".link"
			must(os.Symlink(file, named))
		case "read-only":
			want = 1
			must(os.Chmod(file, 0o400))
		}
		before := rights(named)
		c, err := Connect(Target{Settings: named})
		must(err)
		_, err = c.Status(t.Context())
		must(err)
		c.Close()
		s, err := LoadSettings(file)
		must(err)
		if after := rights(named); after != before || s.Version != want {
			t.Errorf("%s: it was %s, and is %s, with version %d of the servers", kind, before, after, s.Version)
		}
	}
}

// Bug 361. After root's `chown alice`, the group is one that she cannot give a file to.
func TestSettingsFollowTheServersThoughTheirGroupCannotBeKept(t *testing.T) {
	defer func() { chown = (*os.File).Chown }()
	chown = func(_ *os.File, _, group int) error {
		if group != -1 {
			return syscall.EPERM
		}
		return nil
	}
	for _, mode := range []os.FileMode{0o600, 0o644, 0o640} {
		file := filepath.Join(t.TempDir(), "client.json")
		if err := errors.Join(os.WriteFile(file, nil, mode), os.Chmod(file, mode)); err != nil {
			t.Fatal(err)
		}
		if err := (Settings{}).update(file); err != nil {
			t.Errorf("with mode %v: %v", mode, err)
		}
	}
}

// readOnlySettingsFollow runs a command with read-only settings, and says whether the next would ask the newer server.
func readOnlySettingsFollow(t *testing.T) (Settings, error) {
	const successor = "https://192.0.2.2:7400"
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.ServersHeader, "2 "+successor)
		fmt.Fprint(w, "{}")
	}))
	defer server.Close()
	file, ca := filepath.Join(t.TempDir(), "client.json"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	s := Settings{Directory: api.Directory{Version: 1, Servers: []string{server.URL}}, CA: string(ca), Token: "secret"}
	if err := errors.Join(s.Save(file), os.Chmod(file, 0o400)); err != nil {
		t.Fatal(err)
	}
	c, err := Connect(Target{Settings: file})
	if err != nil {
		t.Fatal(err)
	}
	_, err = c.Status(t.Context())
	c.Close()
	next := Target{Settings: file}
	if _, unread := new(Cluster).complete(&next); err != nil || unread != nil {
		t.Fatal(err, unread)
	}
	if !slices.Equal(next.Servers, []string{successor, server.URL}) {
		return s, fmt.Errorf("the next command still asks %v", next.Servers)
	}
	return s, nil
}

func TestSettingsThatAUserMayNotWriteFollowTheServersForThatUser(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", filepath.Join(t.TempDir(), "cache"))
	s, err := readOnlySettingsFollow(t)
	if err != nil {
		t.Fatal(err)
	}
	path, _ := s.notePath()
	if text, err := os.ReadFile(path); err != nil || bytes.Contains(text, []byte(s.Token)) {
		t.Errorf("the note has %s: %v", text, err)
	}
	if s.Token = "another"; s.newest().Version != 1 {
		t.Error("the note counts for other settings")
	}
}

func TestSettingsFollowTheServersForAUserWhoCanWriteNowhere(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", "")
	t.Setenv("HOME", "")
	knownbug.Expect(t, knownbug.Bug{ID: "361", Failure: "still asks"}, func() error {
		_, err := readOnlySettingsFollow(t)
		return err
	})
}

// withServers returns settings that list n servers.
func withServers(n int) Settings {
	return Settings{Directory: api.Directory{Version: uint64(n), Servers: slices.Repeat([]string{"https://192.0.2.1:7400"}, n)}, CA: "ca", Token: "secret"}
}

// sharedSettings returns a file with three servers, whose owner and group a new file cannot be given.
func sharedSettings(t *testing.T) string {
	realWrite := writeAt
	t.Cleanup(func() { chown, writeAt = (*os.File).Chown, realWrite })
	chown = func(*os.File, int, int) error { return syscall.EPERM }
	file := filepath.Join(t.TempDir(), "client.json")
	if err := errors.Join(withServers(3).Save(file), os.Chmod(file, 0o640)); err != nil {
		t.Fatal(err)
	}
	return file
}

func TestSettingsThatAGroupSharesFollowTheServersForTheirOwner(t *testing.T) {
	file := sharedSettings(t)
	before, _ := os.Stat(file)
	for _, n := range []int{5, 1, 7} {
		err := withServers(n).update(file)
		got, unread := LoadSettings(file)
		if err != nil || unread != nil || !reflect.DeepEqual(got, withServers(n)) {
			t.Errorf("with %d servers: %v, %v, and the file has %+v", n, err, unread, got)
		}
	}
	after, _ := os.Stat(file)
	if files, _ := os.ReadDir(filepath.Dir(file)); len(files) != 1 || !os.SameFile(before, after) || after.Mode() != before.Mode() {
		t.Errorf("the mode is %v, and the directory has %v", after.Mode(), files)
	}
}

func TestAWriteIntoSharedSettingsThatIsCutShortLosesNoToken(t *testing.T) {
	for _, failing := range []int{1, 2} {
		file, writes := sharedSettings(t), 0
		realWrite := writeAt
		writeAt = func(f *os.File, text []byte, offset int) error {
			if writes++; writes == failing {
				return errors.Join(realWrite(f, text[:len(text)*3/4], offset), syscall.EIO)
			}
			return realWrite(f, text, offset)
		}
		if err := withServers(5).update(file); !errors.Is(err, syscall.EIO) {
			t.Fatalf("write %d failed, and the update says %v", failing, err)
		}
		writeAt = realWrite
		whole, want := file, withServers(3)
		if spares, _ := filepath.Glob(filepath.Join(filepath.Dir(file), sparePattern)); len(spares) != failing-1 {
			t.Fatalf("write %d failed, and left %v", failing, spares)
		} else if failing == 2 {
			whole, want = spares[0], withServers(5)
			if info, _ := os.Stat(whole); info.Mode().Perm()&0o077 != 0 {
				t.Errorf("the copy has the mode %v", info.Mode())
			}
		}
		if got, err := LoadSettings(whole); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("write %d failed, and %s has %+v: %v", failing, whole, got, err)
		}
	}
}

func TestSharedSettingsAreNotReadWhileTheyAreWritten(t *testing.T) {
	file := sharedSettings(t)
	writeAt = func(*os.File, []byte, int) error {
		other, err := os.Open(file)
		if err == nil && unix.Flock(int(other.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil {
			t.Error("the file is written with no lock")
		}
		return errors.Join(err, other.Close())
	}
	if err := withServers(5).update(file); err != nil {
		t.Fatal(err)
	}

	holder, err := os.Open(file)
	if err := errors.Join(err, unix.Flock(int(holder.Fd()), unix.LOCK_EX)); err != nil {
		t.Fatal(err)
	}
	defer holder.Close()
	began := time.Now()
	if _, err := LoadSettings(file); err != nil || time.Since(began) < time.Second {
		t.Errorf("a reader must wait a second for a lock, and then do without: %v after %v", err, time.Since(began))
	}
}

// Bug 449.
func TestANewerListInTheCacheKeepsTheSettingsOwnServers(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", filepath.Join(t.TempDir(), "cache"))
	const proxy, real = "https://192.0.2.1:7400", "https://192.0.2.2:7400"
	s, file := withServers(1), filepath.Join(t.TempDir(), "client.json")
	if err := errors.Join(s.Save(file), s.note(api.Directory{Version: 2, Servers: []string{real}})); err != nil {
		t.Fatal(err)
	}
	target := Target{Settings: file}
	if _, err := new(Cluster).complete(&target); err != nil || !slices.Equal(target.Servers, []string{real, proxy}) {
		t.Errorf("it asks %v: %v", target.Servers, err)
	}
}
