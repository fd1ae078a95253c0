package buckettest

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/location"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/s3bucket"
)

// The keys of every test server.
const (
	accessKey = "terrace-test"
	secretKey = "terrace-test-secret"
)

// Server is a real S3 server on loopback. It stops, and its data goes, when the test that started it ends.
type Server struct {
	// Endpoint is its URL.
	Endpoint string

	t       testing.TB
	dir     string
	env     []string
	buckets atomic.Int64

	mu        sync.Mutex
	processes map[string]*exec.Cmd
}

func newServer(t testing.TB, address string, env ...string) *Server {
	s := &Server{Endpoint: "http://" + address, t: t, dir: t.TempDir(), env: env, processes: map[string]*exec.Cmd{}}
	keys := fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", accessKey, secretKey)
	require.NoError(t, os.WriteFile(s.path("credentials"), []byte(keys), 0o600))
	t.Cleanup(func() {
		for name := range s.processes {
			s.Kill(name)
			output, _ := os.ReadFile(s.path(name + ".out"))
			if t.Failed() {
				t.Logf("The end of %s's output:\n%s", name, output[max(0, len(output)-1000):])
			}
		}
	})
	return s
}

func freeAddress(t testing.TB) string {
	free, err := port.Free()
	require.NoError(t, err)
	return port.Address(free)
}

func (s *Server) path(name string) string { return filepath.Join(s.dir, name) }

// StartMinIO starts one process, named "minio". It skips the test unless minio is on the PATH. MinIO can lose objects
// when it is restarted or loses power, so it is no place to test those faults.
func StartMinIO(t testing.TB) *Server {
	t.Helper()
	program, err := exec.LookPath("minio")
	if err != nil {
		t.Skip("minio is not on the PATH; conda-forge has it as minio-server")
	}
	address := freeAddress(t)
	s := newServer(t, address, "MINIO_ROOT_USER="+accessKey, "MINIO_ROOT_PASSWORD="+secretKey,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_CI_CD=1")
	s.start("minio", program, "server", "--quiet", "--certs-dir", s.path("certs"), "--address", address, s.path("data"))
	s.awaitReady()
	return s
}

func (s *Server) command(args ...string) *exec.Cmd {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env = append(os.Environ(), s.env...)
	cmd.SysProcAttr = dieWithParent()
	return cmd
}

func (s *Server) start(name string, args ...string) {
	output, err := os.OpenFile(s.path(name+".out"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(s.t, err)
	defer output.Close()
	cmd := s.command(args...)
	cmd.Stdout, cmd.Stderr = output, output
	require.NoError(s.t, cmd.Start())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.processes[name] = cmd
}

func (s *Server) process(name string) *exec.Cmd {
	s.mu.Lock()
	defer s.mu.Unlock()
	require.Contains(s.t, s.processes, name)
	return s.processes[name]
}

// Signal sends a signal to one of the server's processes, such as SIGSTOP and SIGCONT.
func (s *Server) Signal(name string, signal os.Signal) {
	assert.NoError(s.t, s.process(name).Process.Signal(signal))
}

// Kill kills one of the server's processes, unless it has ended.
func (s *Server) Kill(name string) {
	cmd := s.process(name)
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
}

// Restart kills a process, and starts it again on its data.
func (s *Server) Restart(name string) {
	s.Kill(name)
	s.start(name, s.process(name).Args...)
}

func (s *Server) client() *s3.Client {
	keys := credentials.NewStaticCredentialsProvider(accessKey, secretKey, "")
	return s3bucket.NewClient(s3bucket.Config{Endpoint: s.Endpoint, Region: "us-east-1", Credentials: keys})
}

func (s *Server) awaitReady() {
	client := s.client()
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
		defer cancel()
		_, err := client.ListBuckets(ctx, &s3.ListBucketsInput{})
		assert.NoError(t, err)
	}, 3*time.Minute, 50*time.Millisecond)
}

// NewLocation makes an empty bucket, and returns its URL as package location and the commands take it.
func (s *Server) NewLocation(t testing.TB) string {
	t.Helper()
	name := fmt.Sprint("bucket-", s.buckets.Add(1))
	_, err := s.client().CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name})
	require.NoError(t, err)
	query := url.Values{"endpoint": {s.Endpoint}, "credentials": {s.path("credentials")}}
	return "s3://" + name + "/terrace?" + query.Encode()
}

// NewBucket makes an empty bucket, and opens it.
func (s *Server) NewBucket(t testing.TB) bucket.Bucket {
	t.Helper()
	b, err := location.Open(t.Context(), s.NewLocation(t))
	require.NoError(t, err)
	return b
}
