package ecosystem

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/common/config"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// kube is a real Kubernetes API server and its etcd, with no kubelet. A test sets each pod's status itself.
type kube struct {
	t               *testing.T
	address, caFile string
	binary          string
	args            []string
	server          *exec.Cmd
}

const kubeToken = "a-token-for-tests"

func startKube(t *testing.T) *kube {
	binary, err := exec.LookPath("kube-apiserver")
	if _, etcdErr := exec.LookPath("etcd"); err != nil || etcdErr != nil {
		t.Skip("skipped: kube-apiserver and etcd are not both on PATH")
	}
	etcd, peers := "http://"+freeAddress(t), "http://"+freeAddress(t)
	start(t, "etcd", "--listen-client-urls="+etcd, "--advertise-client-urls="+etcd,
		"--listen-peer-urls="+peers, "--initial-advertise-peer-urls="+peers, "--initial-cluster=default="+peers)

	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	keyFile := cluster.File(t, "accounts.key", string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})))
	certs, address := t.TempDir(), freeAddress(t)
	host, port, _ := net.SplitHostPort(address)
	k := &kube{t: t, address: address, caFile: filepath.Join(certs, "apiserver.crt"), binary: binary, args: []string{
		"--etcd-servers=" + etcd, "--cert-dir=" + certs, "--bind-address=" + host, "--advertise-address=" + host, "--secure-port=" + port,
		"--token-auth-file=" + cluster.File(t, "tokens.csv", kubeToken+",admin,1,system:masters\n"), "--authorization-mode=RBAC",
		"--service-account-issuer=https://" + address, "--service-account-key-file=" + keyFile, "--service-account-signing-key-file=" + keyFile,
		"--service-cluster-ip-range=10.96.0.0/24", "--endpoint-reconciler-type=none", "--disable-admission-plugins=ServiceAccount",
	}}
	k.restart()
	return k
}

// restart kills the API server if it runs, and returns once another is ready.
func (k *kube) restart() {
	if k.server != nil {
		require.NoError(k.t, k.server.Process.Kill())
		_ = k.server.Wait()
	}
	k.server, _ = startProcess(k.t, k.binary, k.args...)
	require.NoError(k.t, cluster.Await("the API server", func() error { return k.try(http.MethodGet, "/readyz", "") }))
}

func (k *kube) try(method, path, body string) error {
	_, err := k.tryAs(kubeToken, method, path, body)
	return err
}

// tryAs makes a call with some token, and returns the reply.
func (k *kube) tryAs(token config.Secret, method, path, body string) ([]byte, error) {
	client, err := config.NewClientFromConfig(config.HTTPClientConfig{BearerToken: token, TLSConfig: config.TLSConfig{CAFile: k.caFile}}, "test")
	if err != nil {
		return nil, err
	}
	defer client.CloseIdleConnections()
	request, err := http.NewRequestWithContext(k.t.Context(), method, "https://"+k.address+path, strings.NewReader(body))
	require.NoError(k.t, err)
	request.Header.Set("Content-Type", "application/json")
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	reply, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if reply.StatusCode/100 != 2 {
		return nil, fmt.Errorf("%s %s: %s", method, path, text)
	}
	return text, err
}

func (k *kube) call(method, path, body string) {
	k.t.Helper()
	require.NoError(k.t, k.try(method, path, body))
}

// discovery returns an entry of kubernetes_sd_configs that reaches the server at some address.
func (k *kube) discovery(address, more string) string {
	return fmt.Sprintf("{role: pod, api_server: 'https://%s', bearer_token: %s, tls_config: {ca_file: %q}, %s}", address, kubeToken, k.caFile, more)
}

// relay passes connections on to a server, unless it is cut.
type relay struct {
	net.Listener
	mu    sync.Mutex
	isCut bool
	open  []net.Conn
}

func startRelay(t *testing.T, server string) *relay {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	r := &relay{Listener: listener}
	t.Cleanup(func() { _ = listener.Close(); r.cut(true) })
	pass := func(to, from net.Conn) { _, _ = io.Copy(to, from); _ = to.Close() }
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			r.mu.Lock()
			if far, err := new(net.Dialer).DialContext(t.Context(), "tcp", server); err != nil {
				_ = near.Close()
			} else {
				r.open = append(r.open, near)
				go pass(near, far)
				go pass(far, near)
			}
			if r.isCut {
				_ = near.Close()
			}
			r.mu.Unlock()
		}
	}()
	return r
}

func (r *relay) cut(isCut bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isCut = isCut
	for _, conn := range r.open {
		_ = conn.Close()
	}
	r.open = nil
}
