// Package cli does the work of perch's client commands, and words their results.
// It knows a cluster only through the public API and probes.
package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"time"
	"unicode"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli/labfile"
	"github.com/kestrel-mobile/perch/internal/input"
)

// patience rides out an election and a frozen server, and still does not keep
// a person waiting long for a cluster that is not there.
const patience = 7 * time.Second

// InvitationPrefix begins every token for 'perch join'.
const InvitationPrefix = "perchjoin1_"

// A Target is the flags that say which cluster to use. What they leave open is
// taken from a lab that they name, then from the environment, and last from the settings.
// But if they name the settings, the environment can give only a token.
type Target struct {
	Lab       string
	Settings  string // the file
	Servers   []string
	CAFile    string
	Token     string
	TokenFile string

	Control func(network, address string, socket syscall.RawConn) error // for api.Config; no flag sets it
}

// A Cluster is a client, and what else is known of the cluster that it reaches.
type Cluster struct {
	*api.Client
	servers     []string
	lab         *labfile.Lab // nil if the cluster was not named as one
	settings    string       // the file, if the CA is from there
	knownRoster uint64       // the version in those settings
	tokenIn     string       // says so if the token is from there too
}

// Connect returns the cluster that a target names. It sends nothing yet.
func Connect(t Target) (*Cluster, error) {
	if t.Lab == "" && len(t.Servers) == 0 && t.Settings == "" {
		t.Lab = os.Getenv("PERCH_LAB")
	}
	fallback := Target{CAFile: os.Getenv("PERCH_CA"), Token: os.Getenv("PERCH_TOKEN"), TokenFile: os.Getenv("PERCH_TOKEN_FILE")}
	fallback.Servers = strings.FieldsFunc(os.Getenv("PERCH_SERVER"), func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	if t.Settings != "" { // a flag wins, or a change could go to another cluster than the one named
		fallback.Servers = nil
		fallback.CAFile = ""
	}

	c := new(Cluster)
	var err error
	if t.Lab != "" {
		if c.lab, err = labfile.Open(t.Lab); err != nil {
			return nil, err
		}
		if labfile.IsDown(c.lab.Dir) {
			return nil, fmt.Errorf("the lab in %s is down; start a new one with 'perch lab up --dir %[1]s'", t.Lab)
		}
		fallback = Target{Servers: c.lab.API, CAFile: c.lab.CA, Token: c.lab.Token}
	}
	if len(t.Servers) == 0 {
		t.Servers = fallback.Servers
	}
	if t.Token == "" && t.TokenFile == "" {
		t.Token, t.TokenFile = fallback.Token, fallback.TokenFile
	}
	config := api.Config{CAFile: cmp.Or(t.CAFile, fallback.CAFile), Patience: patience, Control: t.Control}
	if config.CAFile == "" { // the settings' token goes only to servers that their CA vouches for
		if config.CA, err = c.complete(&t); err != nil {
			return nil, err
		}
		config.KnownRoster = c.knownRoster
	}
	if len(t.Servers) == 0 {
		return nil, fmt.Errorf("say which cluster, for there is no %s:\n"+
			"  copy that file from the machine and the user that ran 'perch init' (root, if it was under sudo),\n"+
			"  or give --server URL with --ca and --token-file,\n"+
			"  or for a lab, give --lab DIR", SettingsPath(""))
	}
	token, err := t.token()
	if err != nil {
		return nil, err
	}
	for _, server := range t.Servers {
		if !strings.HasPrefix(server, "https://") {
			return nil, fmt.Errorf("write the server %q as https://HOST:7400", server)
		}
	}
	if strings.HasPrefix(token, InvitationPrefix) {
		return nil, errors.New("that token is an invitation, and only for 'perch join': get one for the API from 'perch token create'")
	}
	c.servers = t.Servers
	config.Servers, config.Token = t.Servers, token
	c.Client, err = api.New(config)
	return c, err
}

func (t Target) token() (string, error) {
	if t.Token != "" {
		return t.Token, nil
	}
	if t.TokenFile == "" {
		return "", errors.New("the API needs a token: give --token-file, or set PERCH_TOKEN")
	}
	data, err := input.ReadFile(t.TokenFile)
	if err != nil {
		return "", fmt.Errorf("%w: give --token-file a file with the secret that 'perch token create' printed", err)
	}
	token := strings.TrimSpace(string(data))
	if token == "" {
		return "", fmt.Errorf("%s is empty: give --token-file a file with the secret that 'perch token create' printed", t.TokenFile)
	}
	return token, nil
}

// Explain adds to an error of the API what a person at the command line can do about it.
func (c *Cluster) Explain(err error) error {
	if errors.Is(err, api.ErrUnknown) && api.CodeOf(err) == api.CodeNoMajority {
		// The server's "not saved" speaks for one attempt alone, and would mislead.
		err = fmt.Errorf("%w: %s; see 'perch status'", api.ErrUnknown, reasonOfRefusal(err))
	}
	if advice := c.advice(err); advice != "" {
		return fmt.Errorf("%w\n%s", err, advice)
	}
	return err
}

// reasonOfRefusal returns what a 503 says that the servers wait for.
func reasonOfRefusal(err error) string {
	problem, _ := errors.AsType[*api.Problem](err)
	if reason, ok := strings.CutPrefix(problem.Detail, "not saved: "); ok {
		return strings.TrimSuffix(reason, ": try another control server, or again shortly")
	}
	return "no majority of the control servers can be reached"
}

func (c *Cluster) advice(err error) string {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, unreachable := errors.AsType[*net.OpError](err)
	switch {
	case errors.Is(err, api.ErrUnknown):
		return "The change may or may not have been saved. Look before you repeat it."
	case untrusted:
		return "Give the cluster's ca.pem with --ca, and name the server as its certificate does."
	case api.StatusOf(err) == http.StatusUnauthorized:
		return fmt.Sprintf("Check %s. An admin can make another with 'perch token create'; if none is left, see 'perch token recover --help'.",
			cmp.Or(c.tokenIn, "--token or --token-file"))
	case api.StatusOf(err) != 0:
		return adviceByCode[api.CodeOf(err)]
	case !unreachable && !errors.Is(err, context.DeadlineExceeded):
		return ""
	case c.lab != nil && !c.lab.Spread:
		return fmt.Sprintf("No control server answers. Bring them back with 'perch lab restart controls --dir %s'.", c.lab.Dir)
	}
	return "No control server answers at " + strings.Join(c.servers, ", ") + ". Start 'perch control' there or, if those are gone, name another with --server https://HOST:7400."
}

var adviceByCode = map[string]string{
	api.CodeNoTenant:      "See 'perch tenant list', or use 'perch tenant create'.",
	api.CodeNoToken:       "See 'perch token list'.",
	api.CodeGone:          "Leave out --after.",
	api.CodeNoVM:          "See 'perch vm list'.",
	api.CodeNoHost:        "See 'perch host list'.",
	api.CodeHostDown:      "See 'perch host list --state up'.",
	api.CodeHostFull:      "See 'perch vm list --host HOST', or 'perch limit host --help'.",
	api.CodeOverQuota:     "See 'perch vm list TENANT', or 'perch limit tenant --help'.",
	api.CodeHostUnreached: "See 'perch host list --state down'.",
	api.CodeNotEmpty:      "See 'perch vm list TENANT', or 'perch vm list --host HOST'.",
	api.CodeTooLarge:      "See 'perch trace --help'.",
	api.CodeNoMajority:    "See 'perch status'.",
}
