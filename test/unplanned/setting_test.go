package unplanned

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/fleet/rig"
	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/peers"
)

var (
	hosts   = flag.Int("hosts", 20, "hosts of 1,500 series, which share up to 20 agents")
	history = flag.Duration("history", 50*time.Minute, "how much data they have; what is over an hour old is late for Terrace, whose markers are of now")
	binary  = flag.String("terrace", "", "a terrace binary to time in place of this tree's")
)

func TestMain(m *testing.M) { cluster.Main(m) }

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}}

// call returns the status and body of a response. The status is 0 if there was none.
func call(b *testing.B, method, url string, body []byte) (int, []byte) {
	request, err := http.NewRequestWithContext(b.Context(), method, url, bytes.NewReader(body))
	if err != nil {
		return 0, []byte(err.Error())
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, body
}

func succeed(b *testing.B, method, url string, body []byte) []byte {
	status, answer := call(b, method, url, body)
	if status/100 != 2 {
		b.Errorf("%s: %d %s", url, status, answer)
	}
	return answer
}

func startTerrace(b *testing.B) *cluster.Cluster {
	c := cluster.Start(b, rig.Config{Binary: *binary, Agents: min(*hosts, 20)})
	c.Wait()
	return c
}

func startPrometheus(b *testing.B) string {
	path, err := peers.Binary(peers.Prometheus)
	require.NoError(b, err)
	free := httptest.NewServer(nil)
	free.Close()
	process := exec.CommandContext(b.Context(), path, "--storage.tsdb.path="+b.TempDir(), "--web.enable-remote-write-receiver",
		"--config.file="+cluster.File(b, "prometheus.yaml", "storage: {tsdb: {out_of_order_time_window: 26h}}"),
		"--web.listen-address="+free.Listener.Addr().String())
	process.SysProcAttr = rig.DieWithParent()
	require.NoError(b, process.Start())
	b.Cleanup(func() { _ = process.Wait() })
	require.Eventually(b, func() bool {
		status, _ := call(b, http.MethodGet, free.URL+"/-/ready", nil)
		return status == http.StatusOK
	}, time.Minute, 50*time.Millisecond)
	return free.URL
}

// batch is the write requests of each host for some time.
type batch [][][]byte

// recorder makes a fleet's requests beforehand, so that making them is not timed.
type recorder struct {
	b      *testing.B
	writer *fleet.Writer
	mu     sync.Mutex
	batch  batch
}

func newRecorder(b *testing.B, start time.Time) *recorder {
	r, model := &recorder{b: b}, fleet.DefaultModel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		host, _ := strconv.Atoi(request.URL.Path[1:])
		body, err := io.ReadAll(request.Body)
		assert.NoError(b, err)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.batch[host] = append(r.batch[host], body)
		w.WriteHeader(http.StatusNoContent)
	}))
	b.Cleanup(server.Close)
	var urls []string
	for host := range *hosts {
		urls = append(urls, fmt.Sprint(server.URL, "/", host))
	}
	model.Late = 0
	var err error
	r.writer, err = fleet.NewWriter(fleet.WriterConfig{Model: model, To: *hosts, URLs: urls, Protocol: fleet.V1, Start: start})
	require.NoError(b, err)
	return r
}

func (r *recorder) until(t time.Time) batch {
	r.batch = make(batch, *hosts)
	require.NoError(r.b, r.writer.Load(r.b.Context(), t))
	return r.batch
}

// send has all hosts write at once, to the URLs in turn.
func (all batch) send(b *testing.B, urls ...string) {
	var senders sync.WaitGroup
	for host, bodies := range all {
		senders.Go(func() {
			for _, body := range bodies {
				succeed(b, http.MethodPost, urls[host%len(urls)], body)
			}
		})
	}
	senders.Wait()
}

func timed(do func()) time.Duration {
	began := time.Now()
	do()
	return time.Since(began)
}

func percentile(times []time.Duration, p int) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)*p/100].Round(10 * time.Microsecond)
}
