package cluster

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/launch"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func request(t *testing.T, client *http.Client, method, url string, headers ...string) (int, string) {
	t.Helper()
	r, err := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader([]byte(`{"queries":[]}`)))
	require.NoError(t, err)
	r.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	r.Host = r.Header.Get("Host")
	response, err := client.Do(r)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // The status is the verdict.
	return response.StatusCode, string(body)
}

// publicURLs returns each node's address by its id.
func publicURLs(t *testing.T, c *Cluster) map[string]string {
	var endpoints launch.Endpoints
	data, err := os.ReadFile(c.Config.EndpointsFile())
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &endpoints))
	urls := map[string]string{}
	for _, p := range endpoints.Processes {
		urls[p.ID] = p.URL
	}
	return urls
}

func TestAWebPageCannotChangeALoopbackCluster(t *testing.T) {
	t.Parallel()
	c := Start(t, rig.Config{})
	install := c.Query[0] + admin.Prefix + "plan/install"
	for _, headers := range [][]string{
		{"Origin", "http://page.example"},
		{"Sec-Fetch-Site", "cross-site"},
		{"Host", "rebound.example", "Origin", "http://rebound.example", "Sec-Fetch-Site", "same-origin"},
	} {
		status, text := request(t, http.DefaultClient, http.MethodPost, install, headers...)
		require.Equal(t, http.StatusForbidden, status, text)
	}
	urls := publicURLs(t, c)
	_, text := request(t, http.DefaultClient, http.MethodPost, urls["controller-0"]+"/peer/v2/"+admin.InstallMethod.Name, "Host", "rebound.example", "Content-Type", "application/cbor")
	require.Contains(t, text, wire.Denied)
	status, text := request(t, http.DefaultClient, http.MethodPost, install)
	require.Equal(t, http.StatusOK, status, text)
	require.Contains(t, text, `"generation":1`, "none of the others made a generation")

	for id, url := range urls {
		for _, path := range []string{"/-/healthy", "/-/ready", "/metrics"} {
			status, text := request(t, http.DefaultClient, http.MethodGet, url+path)
			require.Equal(t, http.StatusOK, status, "%s %s: %s", id, path, text)
		}
		for host, want := range map[string]int{"rebound.example:80": 403, "example.": 403, "localhost:80": 200, "[::1]:80": 200, "host.docker.internal": 200} {
			status, text := request(t, http.DefaultClient, http.MethodGet, url+"/metrics", "Host", host)
			require.Equal(t, want, status, "%s as %s: %s", id, host, text)
		}
	}
	require.NoError(t, c.Stop())
	for id := range urls {
		log, err := os.ReadFile(filepath.Join(c.Config.Dir, "data", "logs", id+".log"))
		require.NoError(t, err)
		require.Regexp(t, `msg=stopped .* err=<nil>\n`, string(log), id)
	}
}

func TestEachCertificateDoesOnlyItsOwnJob(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c := Start(t, rig.Config{Agents: 2, Args: []string{"--tls"}})
	dir, public := filepath.Join(c.Config.Dir, "data", "certs"), publicURLs(t, c)
	peer := func(id string) wire.Peer {
		_, url := request(t, http.DefaultClient, http.MethodGet, public[id]+node.PeerPath)
		return wire.Peer{ID: id, URL: url}
	}
	credential := func(role wire.Role, id string) *certs.Credential {
		credential, err := certs.Load(filepath.Join(dir, "nodes"), wire.Identity{Role: role, ID: id})
		require.NoError(t, err)
		return credential
	}
	agentsOwn := credential(wire.Agent, "agent-0")
	agent := wire.HTTPTransport{Client: node.PeerClient(agentsOwn)}
	aggregator := wire.HTTPTransport{Client: node.PeerClient(credential(wire.Aggregator, "aggregator-0"))}
	ctx, controller := c.Context(), peer("controller-0")

	t.Log("The admin changes plans, and nobody else.")
	queries := QueryFile(t, "sum(jobs)")
	_, err := c.Terrace("plan", "install", queries)
	require.ErrorContains(t, err, "needs the admin certificate")
	_, err = c.Terrace("node", "drain", "engine-0")
	require.ErrorContains(t, err, "needs the admin certificate")
	status, _ := request(t, agent.Client, http.MethodPost, peer("engine-0").URL+admin.Prefix+"plan/install")
	require.Equal(t, http.StatusForbidden, status)
	_, err = c.Terrace("plan", "install", "--certs", filepath.Join(dir, "admin"), queries)
	require.NoError(t, err)
	at := time.Now().Add(-5 * time.Minute).Truncate(time.Minute)
	c.Write(1, Steady(at, at, "__name__", "jobs", "host", "a"))
	c.Wait()
	require.InDelta(t, 1000, c.Value("sum(jobs)", at, "summary"), 0)

	t.Log("A node speaks only for itself.")
	for to, methods := range map[string][]string{
		"controller-0": {admin.InstallMethod.Name, admin.InstallMethod.Name + "/forwarded", admin.DrainMethod.Name, controlapi.Catalog.Name, controlapi.Offer.Name, controlapi.Report.Name},
		"aggregator-0": {pull.ShardPrepare.Name},
	} {
		for _, method := range methods {
			_, err := agent.RoundTrip(ctx, peer(to), method, []byte{0xa0})
			require.True(t, wire.Is(err, wire.Denied), "%s: %v", method, err)
			_, err = wire.HTTPTransport{Client: http.DefaultClient}.RoundTrip(ctx, wire.Peer{URL: public[to]}, method, []byte{0xa0})
			require.True(t, wire.Is(err, wire.Denied), "%s on the public port: %v", method, err)
		}
	}
	_, err = controlapi.Report.Call(ctx, aggregator, controller, controlapi.NodeReport{Node: plan.Node{ID: "aggregator-0", Tier: plan.Engine, URL: "x"}})
	require.True(t, wire.Is(err, wire.Denied), err)
	_, err = pull.ShardPanes.Call(ctx, aggregator, wire.Peer{ID: "aggregator-1", URL: peer("aggregator-0").URL}, pull.ShardPanesRequest{})
	require.ErrorContains(t, err, "is aggregator aggregator-0, not aggregator aggregator-1")
	_, err = pull.AgentPanes.Call(ctx, wire.HTTPTransport{Client: http.DefaultClient}, wire.Peer{URL: public["agent-1"]}, pull.PanesRequest{})
	require.ErrorIs(t, err, wire.ErrNoSuchCall, "no port serves an agent's calls")

	t.Log("The raw store takes writes only in the writer's own name, and the catalog only from controllers.")
	storeAs := func(address string, client *http.Client) *storeapi.Client {
		store, err := storeapi.NewClient(storeapi.Config{Addresses: []string{address}, HTTP: client, Patience: time.Second})
		require.NoError(t, err)
		return store
	}
	write := func(store *storeapi.Client, writer string) error {
		sample := series.Series{Labels: labels.FromStrings("__name__", "own", "host", "b"), Samples: []series.Sample{{T: at.UnixMilli(), F: 1}}}
		_, err := store.Append(ctx, storeapi.Write{Writer: header.Writer{ID: writer}, Series: []series.Series{sample}})
		return err
	}
	own := storeAs(peer("raw").URL, agent.Client)
	require.NoError(t, write(own, "agent-0"))
	require.ErrorContains(t, write(own, "agent-1"), "cannot act as agent agent-1")
	require.True(t, wire.Is(write(storeAs(public["raw"], http.DefaultClient), "agent-0"), wire.Denied))
	for _, store := range []*storeapi.Client{own, storeAs(peer("raw").URL, aggregator.Client)} {
		_, err = store.AppendCatalog(ctx, objectlog.Position{}, []byte("x"))
		require.True(t, wire.Is(err, wire.Denied), err)
		require.True(t, wire.Is(store.SnapshotCatalog(ctx, objectlog.Position{}, []byte("x")), wire.Denied))
		require.True(t, wire.Is(store.ClearGap(ctx, objectlog.Gap{ID: "x"}), wire.Denied))
	}
	status, _ = request(t, http.DefaultClient, http.MethodPost, public["raw"]+"/api/v1/write?direct=true")
	require.Equal(t, http.StatusForbidden, status)
}

func TestWebConfigGuardsWritesAndQueries(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	// The test server is here for its certificate, which is valid for 127.0.0.1.
	donor := httptest.NewTLSServer(nil)
	defer donor.Close()
	certificate, key := pemOf(t, donor.TLS.Certificates[0])
	const hashOfSecret = "$2a$04$YZ9il8dUjFqY.2aLMfiMzOcyCviSthQIlqIEBEhOg000slcXZ/.mu"
	web := File(t, "web.yaml", fmt.Sprintf("tls_server_config: {cert_file: %q, key_file: %q}\nbasic_auth_users: {me: %q}", certificate, key, hashOfSecret))
	access := File(t, "http.yaml", fmt.Sprintf("tls_config: {ca_file: %q}\nbasic_auth: {username: me, password: secret}", certificate))
	c := Start(t, rig.Config{Queries: []string{QueryFile(t, "sum(jobs)")}, Args: []string{"--web-config", web, "--http-config", access}})

	out, err := c.Terrace("wait", "--http-config", access)
	require.NoError(t, err)
	require.Contains(t, string(out), "Generation 1 serves")
	// A resumed cluster keeps its guards without being told.
	require.NoError(t, c.Stop())
	c.Config.Args = nil
	c.Resume()
	for _, address := range []string{c.Query[0] + "/api/v1/query?query=1", c.Agents[0].Write, c.RawQuery + "/api/v1/query?query=1"} {
		status, text := request(t, donor.Client(), http.MethodGet, address)
		require.Equal(t, http.StatusUnauthorized, status, text)
		u, err := url.Parse(address)
		require.NoError(t, err)
		u.User = url.UserPassword("me", "secret")
		status, text = request(t, donor.Client(), http.MethodGet, u.String())
		require.Contains(t, []int{http.StatusOK, http.StatusMethodNotAllowed}, status, text)
	}
}

func pemOf(t *testing.T, pair tls.Certificate) (certificate, key string) {
	der, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	require.NoError(t, err)
	return File(t, "cert.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}))),
		File(t, "key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})))
}
