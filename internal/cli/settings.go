package cli

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/input"
)

// Settings are all that a client needs, in one file that can be copied to another machine.
type Settings struct {
	api.Directory        // follows the cluster as control servers come and go
	CA            string `json:"ca"` // in PEM
	Token         string `json:"token"`
}

// SettingsPath returns the file that a flag names or, if it is empty, the usual one.
func SettingsPath(flag string) string {
	dir, err := os.UserConfigDir()
	if err != nil { // a service has no home
		dir = "/etc"
	}
	return cmp.Or(flag, os.Getenv("PERCH_CONFIG"), filepath.Join(dir, "perch", "client.json"))
}

// LoadSettings reads what Save wrote. If there is no such file, the error is os.ErrNotExist.
func LoadSettings(path string) (s Settings, err error) {
	text, err := readWhole(path)
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	if err != nil {
		return Settings{}, fmt.Errorf("cannot use the client settings in %s (%w): copy them again from the machine where 'perch init' ran", path, err)
	}
	return s, nil
}

// readWhole waits for a command that is overwriting the file, but not for long: anybody who can read it can lock it.
func readWhole(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	_ = lock(file, unix.LOCK_SH)
	return io.ReadAll(input.Reader(file))
}

// lock waits for up to a second. The lock ends when the file is closed.
func lock(file *os.File, how int) error {
	for end := time.Now().Add(time.Second); ; time.Sleep(5 * time.Millisecond) {
		if err := unix.Flock(int(file.Fd()), how|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) || time.Now().After(end) {
			return err
		}
	}
}

// Save replaces the file whole or not at all, for its owner's eyes only.
func (s Settings) Save(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return s.replace(path, nil)
}

// update is Save for a file that is there: a link stays one, and the same users can read the file as before.
// One that the user may not write stays as it is.
func (s Settings) update(path string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	old, err := os.Stat(path)
	if err != nil || !old.Mode().IsRegular() || old.Mode()&0o200 == 0 {
		return cmp.Or(err, os.ErrPermission)
	}
	err = s.replace(path, func(file *os.File) error {
		owner := old.Sys().(*syscall.Stat_t)
		err := chown(file, int(owner.Uid), int(owner.Gid))
		if mode := old.Mode().Perm(); err != nil && mode>>3&7 == mode&7 && !hasACL(path) { // the group makes no difference
			err = chown(file, int(owner.Uid), -1)
		}
		if err != nil {
			return err
		}
		return cmp.Or(copyACL(path, file), file.Chmod(old.Mode().Perm()))
	})
	if err != nil {
		return s.overwrite(path)
	}
	return nil
}

// overwrite writes into the old file, for a user who cannot make another like it. The file first grows by blanks and
// never shrinks, so it is valid before and after the one write that changes it, even if the disk is full or the command is killed.
// Only a loss of power can tear that write, and for that a private copy is on disk until it is done.
func (s Settings) overwrite(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := lock(file, unix.LOCK_EX); err != nil {
		return err
	}
	old, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	spare, err := s.writeNew(filepath.Dir(path), sparePattern, nil)
	if err != nil {
		if spare, err = s.writeNew("/var/tmp", sparePattern, nil); err != nil { // which outlasts a boot
			return err
		}
	}
	text := s.text()
	blanks := func(n int) []byte { return bytes.Repeat([]byte{' '}, max(0, n)) }
	if err := writeAt(file, blanks(len(text)-len(old)), len(old)); err != nil {
		return errors.Join(err, os.Remove(spare))
	}
	if err := writeAt(file, append(text, blanks(len(old)-len(text))...), 0); err != nil {
		return err // the copy may be needed
	}
	return os.Remove(spare)
}

const sparePattern = "perch-settings-*.json"

// writeAt is replaced by a test.
var writeAt = func(file *os.File, text []byte, offset int) error {
	_, err := file.WriteAt(text, int64(offset))
	return cmp.Or(err, file.Sync())
}

// chown is replaced by a test.
var chown = (*os.File).Chown

const aclAttribute = "system.posix_acl_access"

func hasACL(path string) bool {
	_, err := unix.Getxattr(path, aclAttribute, nil)
	return err == nil
}

// copyACL gives a file what setfacl has granted on another, and not what its directory hands down.
func copyACL(from string, to *os.File) error {
	acl := make([]byte, 1<<16)
	n, err := unix.Getxattr(from, aclAttribute, acl)
	if err != nil { // it has none
		_ = unix.Fremovexattr(int(to.Fd()), aclAttribute)
		return nil
	}
	return unix.Fsetxattr(int(to.Fd()), aclAttribute, acl[:n], 0)
}

// replace has prepare see the new file before that takes the place of the old.
func (s Settings) replace(path string, prepare func(*os.File) error) error {
	name, err := s.writeNew(filepath.Dir(path), ".new-*", prepare)
	if err != nil {
		return err
	}
	defer os.Remove(name)
	return os.Rename(name, path)
}

// writeNew returns the name of a new file that has the settings, and is on disk. Unless prepare changes that, it is for its owner alone.
func (s Settings) writeNew(dir, pattern string, prepare func(*os.File) error) (name string, err error) {
	file, err := os.CreateTemp(dir, pattern)
	if err != nil {
		return "", err
	}
	if prepare != nil {
		err = prepare(file)
	}
	_, unwritten := file.Write(s.text())
	if err := errors.Join(err, unwritten, file.Sync(), file.Close()); err != nil {
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	return file.Name(), nil
}

func (s Settings) text() []byte {
	text, _ := json.MarshalIndent(s, "", "  ") // it has only strings and a number
	return append(text, '\n')
}

// complete fills what a target leaves open from the settings, and returns their CA: nil if there are none.
func (c *Cluster) complete(t *Target) ([]byte, error) {
	s, err := LoadSettings(SettingsPath(t.Settings))
	if errors.Is(err, os.ErrNotExist) && t.Settings == "" {
		return nil, nil
	}
	// A variable that was meant to name another cluster, or a lesser token, must not leave that to the settings.
	if t.Settings == "" {
		err = cmp.Or(err, RefuseEmpty("PERCH_CONFIG"))
	}
	if t.Settings == "" && len(t.Servers) == 0 {
		err = cmp.Or(err, RefuseEmpty("PERCH_LAB", "PERCH_SERVER"))
	}
	if len(t.Servers) == 0 {
		t.Servers = s.serversToAsk()
	}
	if len(t.Servers) == 0 && err == nil {
		err = fmt.Errorf("%s names no servers: use the client.json that 'perch init' wrote", SettingsPath(t.Settings))
	}
	if t.Token == "" && t.TokenFile == "" {
		err = cmp.Or(err, RefuseEmpty("PERCH_TOKEN", "PERCH_TOKEN_FILE"))
		t.Token, c.tokenIn = s.Token, "the token in "+SettingsPath(t.Settings)
	}
	c.settings = SettingsPath(t.Settings)
	c.knownRoster = s.newest().Version
	return []byte(s.CA), err
}

// RefuseEmpty returns an error if one of these variables is set, and empty.
func RefuseEmpty(variables ...string) error {
	for _, name := range variables {
		if text, set := os.LookupEnv(name); set && text == "" {
			return fmt.Errorf("%s is empty: give it a value, or unset it", name)
		}
	}
	return nil
}

// Close keeps what the cluster has said of its control servers, if it is the one
// in the settings, and drops the connections.
func (c *Cluster) Close() {
	c.Client.Close()
	if c.settings == "" {
		return
	}
	// The file is read anew, for a command may run for long.
	if s, err := LoadSettings(c.settings); err == nil && s.CA == string(c.CA()) && c.Directory().Version > s.Version {
		newer := s
		newer.Directory = c.Directory()
		if newer.update(c.settings) != nil && newer.Version > s.newest().Version {
			_ = s.note(newer.Directory) // the command has done its work, and the old list still serves
		}
	}
}

// notePath is where a user who may not write these settings keeps a newer list of servers.
// Any change to the settings, as by a restore, leads to another path.
func (s Settings) notePath() (string, error) {
	dir, err := os.UserCacheDir()
	return filepath.Join(dir, "perch", fmt.Sprintf("servers-%x.json", sha256.Sum256(s.text()))), err
}

func (s Settings) note(newer api.Directory) error {
	path, err := s.notePath()
	if err != nil {
		return err
	}
	for dir := path; ; dir = filepath.Dir(dir) { // under sudo the home may be another's, and must get no directory of root's
		if info, err := os.Stat(dir); err == nil && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
			return Settings{Directory: newer}.Save(path)
		} else if !errors.Is(err, os.ErrNotExist) || dir == filepath.Dir(dir) {
			return cmp.Or(err, os.ErrPermission)
		}
	}
}

// serversToAsk keeps the settings' own beside any newer list. They may be a proxy's, or where a restore is made.
func (s Settings) serversToAsk() []string {
	servers := slices.Clone(s.newest().Servers)
	for _, server := range s.Servers {
		if !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	return servers
}

// newest returns the list of servers that the user has noted, or else the one in the settings.
func (s Settings) newest() api.Directory {
	if path, err := s.notePath(); err == nil {
		if noted, err := LoadSettings(path); err == nil && noted.Version > s.Version {
			return noted.Directory
		}
	}
	return s.Directory
}
