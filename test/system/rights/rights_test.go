package rights

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// lineFor returns how rights.txt writes a pattern of a mux.
func lineFor(pattern string) string {
	if method, isCall := strings.CutPrefix(pattern, "POST /peer/v2/"); isCall {
		return "call " + strings.TrimRight(method, "0123456789")
	}
	return pattern
}

// readRights returns who is let in, by role and by line.
func readRights(t *testing.T) map[wire.Role]map[string][]string {
	text, err := os.ReadFile("rights.txt")
	require.NoError(t, err)
	rights := map[wire.Role]map[string][]string{}
	for _, role := range wire.NodeRoles {
		rights[role] = map[string][]string{}
	}
	var servers, callers []string
	for line := range strings.Lines(string(text)) {
		pattern := strings.TrimSpace(line)
		if pattern == "" || pattern[0] == '#' {
			continue
		}
		if at, from, isHeading := strings.Cut(pattern, "<-"); isHeading {
			servers, callers = strings.Fields(at), strings.Fields(from)
			continue
		}
		for _, role := range servers {
			require.NotContains(t, rights[wire.Role(role)], pattern, "rights.txt has it twice for %s", role)
			rights[wire.Role(role)][pattern] = callers
		}
	}
	return rights
}

func TestEveryCallAgainstEveryCredential(t *testing.T) {
	site, rights := newSite(t), readRights(t)
	servers := startCluster(t, site.nodes())
	credentials := site.credentials(servers)
	for role, server := range servers {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			credentials := credentials
			if role == wire.Agent {
				credentials = credentials[:1] // Only the caller with no certificate has a port.
			}
			served := patternsOf(server.Public)
			for line := range rights[role] {
				isServed := slices.ContainsFunc(served, func(pattern string) bool { return lineFor(pattern) == line })
				assert.True(t, isServed, "rights.txt has %q, which the role does not serve", line)
			}
			letIn := map[string][]string{}
			for _, c := range credentials {
				client := c.client(t, server)
				for _, pattern := range served {
					if c.isLetIn(t, client, server, pattern) {
						letIn[pattern] = append(letIn[pattern], c.name)
					}
				}
			}
			for _, pattern := range served {
				callers, isListed := rights[role][lineFor(pattern)]
				if !isListed {
					t.Errorf("decide who may use %q, and add it to rights.txt; it now lets in: %s", lineFor(pattern), strings.Join(letIn[pattern], ", "))
					continue
				}
				var want []string
				for _, c := range credentials {
					if slices.Contains(callers, c.as) {
						want = append(want, c.name)
					}
				}
				if !slices.Equal(want, letIn[pattern]) {
					t.Errorf("%q lets in %q, and rights.txt says %q", lineFor(pattern), letIn[pattern], want)
				}
			}
		})
	}
}

// client shows its certificate whatever the server asks for.
func (c credential) client(t *testing.T, s server) *http.Client {
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM([]byte(s.Credential.Authorities())))
	transport := &http.Transport{TLSClientConfig: &tls.Config{
		RootCAs: roots, ServerName: certs.HostName(""), MinVersion: tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.pair, nil },
	}}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

var wildcard = regexp.MustCompile(`\{\w+(\.\.\.)?\}`)

// isLetIn sends a request that makes no sense, so that one which passes the guard changes nothing.
func (c credential) isLetIn(t *testing.T, client *http.Client, s server, pattern string) bool {
	method, path, hasMethod := strings.Cut(pattern, " ")
	if !hasMethod {
		method, path = http.MethodPost, pattern
	}
	base := s.URL
	if c.pair == nil {
		base = s.public
	}
	path = wildcard.ReplaceAllString(strings.TrimSuffix(path, "{$}"), "x")
	request, err := http.NewRequestWithContext(t.Context(), method, base+path+"?seconds=1&direct=true", strings.NewReader("\xff"))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/cbor")
	response, err := client.Do(request)
	if c.failsHandshake && err != nil {
		return false
	}
	require.NoError(t, err, "%s by %s", pattern, c.name)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err, "%s by %s", pattern, c.name)
	var failure wire.Error
	isDenied := wire.Decoder.Unmarshal(body, &failure) == nil && failure.Code == wire.Denied
	return !isDenied && response.StatusCode != http.StatusForbidden
}
