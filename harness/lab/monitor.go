package lab

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"
)

// AwaitReady returns once /readyz answers 200 on each of the nodes, as an
// operator waits before restarting the next.
func (l *Lab) AwaitReady(ctx context.Context, nodes ...*Node) error {
	client, err := l.monitorClient()
	if err != nil {
		return err
	}
	return inParallel(nodes, func(node *Node) error {
		if node.Monitor == "" {
			return fmt.Errorf("%s shares its address with other hosts, and serves no /readyz", node.Name)
		}
		var last error
		for ; ctx.Err() == nil; sleep(ctx, 20*time.Millisecond) {
			if _, err := l.get(ctx, client, node, "/readyz"); err == nil {
				return nil
			} else if last == nil || ctx.Err() == nil {
				last = err
			}
		}
		return fmt.Errorf("%s did not become ready: %v", node.Name, last)
	})
}

// Metrics returns what Prometheus would get from a node.
func (l *Lab) Metrics(ctx context.Context, node *Node) (string, error) {
	client, err := l.monitorClient()
	if err != nil {
		return "", err
	}
	return l.get(ctx, client, node, "/metrics")
}

func (l *Lab) monitorClient() (*http.Client, error) {
	authority, err := os.ReadFile(l.CA)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	return &http.Client{Transport: transport, Timeout: 5 * time.Second}, err
}

func (l *Lab) get(ctx context.Context, client *http.Client, node *Node, path string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.Monitor+path, nil)
	if err != nil {
		return "", err
	}
	if node.Role == Control {
		request.Header.Set("Authorization", "Bearer "+l.Token)
	}
	answer, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err == nil && answer.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", answer.Status, strings.TrimSpace(string(text)))
	}
	return string(text), err
}
