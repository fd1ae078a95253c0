//go:build linux

package imports

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/nodelogs"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// terrace returns the binary of the present source.
func terrace(t testing.TB) string { return cluster.Binary(t, "terrace") }

func peer(t testing.TB, program peers.Program) string {
	binary, err := peers.Binary(program)
	if errors.Is(err, peers.ErrNoHistory) {
		t.Skip(err)
	}
	require.NoError(t, err)
	return binary
}

func freePort(t testing.TB) string {
	number, err := port.Free()
	require.NoError(t, err)
	return fmt.Sprint(number)
}

func freeAddress(t testing.TB) string { return "127.0.0.1:" + freePort(t) }

// start runs a server until the test ends, and returns once a URL answers 200.
func start(t testing.TB, ready, binary string, args ...string) *rig.Child {
	dir := t.TempDir()
	server := &rig.Server{Binary: binary, Args: args, ReadyURL: ready, Dir: dir, LogFile: filepath.Join(dir, filepath.Base(binary)+".log")}
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Stop(syscall.SIGKILL) // It may have been stopped.
		nodelogs.Report(t, server.LogFile)
	})
	require.NoError(t, server.AwaitReady(2*time.Minute))
	return server.Child
}

func await(t testing.TB, what string, done func() bool) {
	for began := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		require.Less(t, time.Since(began), 2*time.Minute, "waiting until %s", what)
	}
}

// get returns the status and the body of an answer, or "" unless that is a 200.
func get(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return ""
	}
	return response.Status + " " + string(body)
}

func post(t testing.TB, url string, body []byte) { require.NoError(t, tryPost(url, body)) }

func tryPost(url string, body []byte) error {
	request, err := http.NewRequest(http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Header.Set("Content-Encoding", "snappy")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s: %s", response.Status, text)
	}
	return err
}

// history is what servers have acknowledged: samples by the text of their labels, and their time.
type history map[string]map[int64]series.Sample

func (h history) send(t testing.TB, url string, scrapes ...[]series.Series) {
	for _, scrape := range scrapes {
		post(t, url, remotewrite.Encode(scrape))
		for _, one := range scrape {
			for _, sample := range one.Samples {
				h.add(one.Labels.String(), sample)
			}
		}
	}
}

func (h history) add(name string, sample series.Sample) {
	if h[name] == nil {
		h[name] = map[int64]series.Sample{}
	}
	h[name][sample.T] = sample
}

var loadMetadata = metadata.Metadata{Type: "gauge", Help: "Löad."}

// scrapes returns one of three hosts for each five minutes of a span, with every kind of sample.
func scrapes(from, until time.Time) (all [][]series.Series) {
	random := rand.New(rand.NewPCG(1, 2))
	for at := from; at.Before(until); at = at.Add(5 * time.Minute) {
		count := float64(len(all) + 1)
		observed := func(hint histogram.CounterResetHint, bucket int32) *histogram.FloatHistogram {
			spans := []histogram.Span{{Offset: bucket, Length: 1}}
			return &histogram.FloatHistogram{CounterResetHint: hint, Count: count, Sum: count / 3, PositiveSpans: spans, PositiveBuckets: []float64{count}}
		}
		custom := observed(histogram.UnknownCounterReset, 1)
		custom.Schema, custom.CustomValues = histogram.CustomBucketsSchema, []float64{1, 2}
		odd := []float64{math.NaN(), math.Inf(-1), math.Float64frombits(value.StaleNaN), 5e-324}
		var scrape []series.Series
		for _, host := range []string{"a", "b", "ç"} {
			for metric, sample := range map[string]series.Sample{
				"load":    {F: random.Float64()},
				"odd":     {F: odd[len(all)%len(odd)]},
				"latency": {H: observed(histogram.UnknownCounterReset, 3)},
				"queue":   {H: observed(histogram.GaugeType, random.Int32N(9))},
				"sizes":   {H: custom},
				// Series come and go.
				fmt.Sprint("passing_", len(all)/20): {F: count},
			} {
				sample.T = at.UnixMilli()
				one := series.Series{Labels: labels.FromStrings("__name__", metric, "host", host), Samples: []series.Sample{sample}}
				if metric == "load" {
					one.Metadata = loadMetadata
				}
				scrape = append(scrape, one)
			}
		}
		all = append(all, scrape)
	}
	return all
}

// store is a raw node and its folder.
type store struct {
	data, url string
	*rig.Child
}

func startStore(t testing.TB, data string, flags ...string) store {
	address := freeAddress(t)
	args := append([]string{"raw", "--data", data, "--listen", address, "--max-memory", "2GiB"}, flags...)
	return store{data, "http://" + address, start(t, "http://"+address+"/-/ready", terrace(t), args...)}
}

func (s store) client(t testing.TB) *storeapi.Client {
	client, err := storeapi.NewClient(storeapi.Config{Addresses: []string{s.url}, HTTP: node.PeerClient(nil)})
	require.NoError(t, err)
	return client
}

func runImport(t testing.TB, args ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), terrace(t), append([]string{"import"}, args...)...).CombinedOutput()
	return string(output), err
}

func (s store) mustImport(t testing.TB, args ...string) string {
	output, err := runImport(t, slices.Concat([]string{"--url", s.url}, args)...)
	require.NoError(t, err, output)
	t.Log(output)
	return output
}

// requireExactly compares all that the store has, but for some labels, with a history.
func (s store) requireExactly(t testing.TB, want history, external ...string) {
	require.NotEmpty(t, want)
	q, err := s.client(t).Querier(0, math.MaxInt64)
	require.NoError(t, err)
	defer q.Close()
	set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+"))
	found := 0
	for set.Next() {
		found++
		for _, name := range external {
			require.True(t, set.At().Labels().Has(name), set.At().Labels())
		}
		name := labels.NewBuilder(set.At().Labels()).Del(external...).Labels().String()
		samples, err := blocks.AppendSamples(nil, set.At().Iterator(nil))
		require.NoError(t, err)
		require.Equal(t, len(want[name]), len(samples), name)
		for _, sample := range samples {
			sent, known := want[name][sample.T]
			require.True(t, known && sent.Same(sample), "%s has %v, and was sent %v", name, sample, sent)
		}
	}
	require.NoError(t, set.Err())
	require.Equal(t, len(want), found)
}

// fingerprint returns a checksum of each file below a folder, and none for each folder.
func fingerprint(t testing.TB, dir string) map[string][sha256.Size]byte {
	sums := map[string][sha256.Size]byte{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && !entry.IsDir() {
			data, err = os.ReadFile(path)
		}
		sums[path] = sha256.Sum256(data)
		return err
	}))
	return sums
}

func matches(pattern string) func() bool {
	return func() bool {
		found, _ := filepath.Glob(pattern)
		return len(found) > 0
	}
}
