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
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/knownbug"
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
	for mode, follows := range map[os.FileMode]bool{0o600: true, 0o644: true, 0o640: false} {
		file := filepath.Join(t.TempDir(), "client.json")
		if err := errors.Join(os.WriteFile(file, nil, mode), os.Chmod(file, mode)); err != nil {
			t.Fatal(err)
		}
		if err := (Settings{}).update(file); err == nil != follows {
			t.Errorf("with mode %v: %v", mode, err)
		}
	}
}

func TestSettingsThatAGroupSharesFollowTheServersForTheirOwner(t *testing.T) {
	defer func() { chown = (*os.File).Chown }()
	chown = func(*os.File, int, int) error { return syscall.EPERM }
	file := filepath.Join(t.TempDir(), "client.json")
	if err := errors.Join(os.WriteFile(file, nil, 0o640), os.Chmod(file, 0o640)); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, knownbug.Bug{ID: "361", Failure: "not permitted"}, func() error { return Settings{}.update(file) })
}
