package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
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
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	if err != nil {
		return Settings{}, fmt.Errorf("cannot use the client settings in %s (%w): copy them again from the machine where 'perch init' ran", path, err)
	}
	return s, nil
}

// Save replaces the file whole or not at all, for its owner's eyes only.
func (s Settings) Save(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return s.replace(path, func(*os.File) error { return nil })
}

// update is Save for a file that is there: a link stays one, and the same users can read the file as before.
// If that cannot be, or the file is read-only, it stays as it is.
func (s Settings) update(path string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	old, err := os.Stat(path)
	if err != nil || !old.Mode().IsRegular() || old.Mode()&0o200 == 0 {
		return err
	}
	return s.replace(path, func(file *os.File) error {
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
	file, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", "  ")
	if err := errors.Join(prepare(file), encoder.Encode(s), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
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
		t.Servers = s.Servers
	}
	if t.Token == "" && t.TokenFile == "" {
		err = cmp.Or(err, RefuseEmpty("PERCH_TOKEN", "PERCH_TOKEN_FILE"))
		t.Token, c.tokenIn = s.Token, "the token in "+SettingsPath(t.Settings)
	}
	c.settings = SettingsPath(t.Settings)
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
		s.Directory = c.Directory()
		_ = s.update(c.settings) // the command has done its work, and the old list still serves
	}
}
