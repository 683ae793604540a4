package enrol

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/transport/resolve"
)

var errOtherCA = errors.New("its CA is not the one that the token pins")

// fetchCA returns the certificate that the token pins, from any server that has
// it. Nothing secret is sent until a server has been checked against it.
func (t token) fetchCA(ctx context.Context) (*x509.Certificate, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		server string
		ca     *x509.Certificate
		err    error
	}
	answers := make(chan answer, len(t.servers))
	for _, server := range t.servers {
		go func() {
			ca, err := download(ctx, server)
			if err == nil && sha256.Sum256(ca.Raw) != t.pin {
				err = errOtherCA
			}
			answers <- answer{server, ca, err}
		}()
	}

	var reasons []string
	advice := "Check that 'perch control' runs there, and that this machine can reach it. Then run the same command again.\n" +
		"If those servers have been replaced, get a new token from 'perch invite'."
	for range t.servers {
		a := <-answers
		if a.err == nil {
			return a.ca, nil
		} else if a.err == errOtherCA {
			advice = "The token is for another cluster, or something poses as the server; no secret was sent. Get a new token from 'perch invite'."
		} else if failed, ok := errors.AsType[*net.OpError](a.err); ok {
			a.err = failed.Err
		}
		reasons = append(reasons, fmt.Sprintf("  %s: %v", a.server, a.err))
	}
	return nil, fmt.Errorf("no control server of the token's cluster answers:\n%s\n%s", strings.Join(reasons, "\n"), advice)
}

func download(ctx context.Context, server string) (*x509.Certificate, error) {
	request, err := http.NewRequest(http.MethodGet, server+api.CAPath, nil)
	if err != nil {
		return nil, err
	}
	// A dead nameserver takes as long as the server is given, so the name is looked up first.
	if _, err := resolve.Addresses(ctx, net.JoinHostPort(request.URL.Hostname(), "443"), netip.Addr{}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		return resolve.Dial(ctx, net.Dialer{}, netip.Addr{}, address)
	}
	unchecked := http.Transport{DialContext: dial, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	response, err := unchecked.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, 16<<10))
	if err != nil {
		return nil, err
	}
	ca, err := pki.ParseCertificate(text)
	if err != nil {
		return nil, fmt.Errorf("it answers %s with %s, and no certificate", api.CAPath, response.Status)
	}
	return ca, nil
}
