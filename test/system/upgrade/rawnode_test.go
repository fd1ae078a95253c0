//go:build linux

package upgrade

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/nodelogs"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// rawNode is a raw node by itself, with the least memory that one may have.
type rawNode struct {
	*testing.T
	server   *rig.Server
	dir, url string
	// began is before every sample that it is sent, and lastReading is the time of the newest from readings.
	began, lastReading int64
}

func startRawNode(t *testing.T, release peers.Program) *rawNode {
	cores := cluster.OwnCores(t)
	began := time.Now().Add(-30 * time.Minute).UnixMilli()
	dir, address := filepath.Join(t.TempDir(), "raw"), cluster.LoopbackAddress()+":8500"
	n := &rawNode{T: t, dir: dir, url: "http://" + address, began: began, lastReading: began}
	n.server = rig.NewRawNode(trial.Released(t, release), dir, address, "--max-memory", "256MiB")
	n.server.Cores = cores
	t.Cleanup(func() {
		n.kill()
		nodelogs.Report(t, n.server.LogFile)
	})
	n.start()
	return n
}

func (n *rawNode) store() string { return filepath.Join(n.dir, "store") }

// start begins a new log, so that hasLogged tells only of this run.
func (n *rawNode) start() {
	require.NoError(n, os.RemoveAll(n.server.LogFile))
	require.NoError(n, n.server.Start())
}

func (n *rawNode) kill() {
	if n.server.Child != nil {
		require.NoError(n, n.server.Stop(syscall.SIGKILL), n.logged())
	}
}

// upgrade kills the node, and replaces its binary by that of the present source.
func (n *rawNode) upgrade() {
	n.kill()
	n.server.Binary = cluster.Binary(n, "terrace")
}

func (n *rawNode) logged() string {
	text, _ := os.ReadFile(n.server.LogFile)
	return string(text)
}

func (n *rawNode) hasLogged(text string) bool { return strings.Contains(n.logged(), text) }

func (n *rawNode) command(args ...string) {
	n.Helper()
	_, err := rig.Command(n.Context(), n.server.Binary, args...)
	require.NoError(n, err)
}

func (n *rawNode) send(all []series.Series) error {
	_, err := post(n.url+"/api/v1/write?direct=true", all)
	return err
}

// write sends series until they are acknowledged.
func (n *rawNode) write(all []series.Series) {
	n.Helper()
	require.NoError(n, cluster.Await("a write is acknowledged", func() error { return n.send(all) }))
}

func (n *rawNode) requireSamples(selector string, want int) {
	n.Helper()
	var a answer
	require.NoError(n, cluster.Await(selector+" is counted", func() error {
		body, err := cluster.Get(n.url + "/api/v1/query?draw=true&query=" + url.QueryEscape("sum(count_over_time("+selector+"[30d]))"))
		if err != nil {
			return err
		}
		return json.Unmarshal(body, &a)
	}))
	require.Len(n, a.Data.Result, 1, selector)
	require.Equal(n, fmt.Sprint(want), a.Data.Result[0].Value[1], selector)
}

const sensors = 1000

// readings returns the next samples of each sensor of one host. Their values do not compress.
func (n *rawNode) readings(each int) (all []series.Series) {
	var samples []series.Sample
	for range each {
		n.lastReading += 100
		samples = append(samples, series.Sample{T: n.lastReading, F: math.Sin(float64(n.lastReading - n.began))})
	}
	for sensor := range sensors {
		all = append(all, series.Series{Labels: labels.FromStrings("__name__", "temperature", "host", "healthy", "sensor", fmt.Sprint(sensor)), Samples: samples})
	}
	return all
}

// seriesWithIDs returns series of ten hosts, each with values of its own in twenty labels.
func seriesWithIDs(first, count int, at int64) (all []series.Series) {
	for i := first; i < first+count; i++ {
		pairs := []string{"__name__", "requests_total", "host", fmt.Sprint("web", i%10)}
		for label := range 20 {
			pairs = append(pairs, fmt.Sprint("id", label), fmt.Sprintf("%02d%06x", label, i))
		}
		all = append(all, series.Series{Labels: labels.FromStrings(pairs...), Samples: []series.Sample{{T: at, F: 1}}})
	}
	return all
}

// pastPods returns a folder with a block of Prometheus's. It has one sample of each pod, 10 s after the one before.
func pastPods(t *testing.T, count int, from time.Time) string {
	dir := t.TempDir()
	writer, err := tsdb.NewBlockWriter(slog.New(slog.DiscardHandler), dir, math.MaxInt64/4)
	require.NoError(t, err)
	defer writer.Close()
	appender := writer.Appender(t.Context())
	for pod := range int64(count) {
		_, err := appender.Append(0, labels.FromStrings("__name__", "pod_up", "instance", fmt.Sprint("pod-", pod)), from.UnixMilli()+10_000*pod, 1)
		require.NoError(t, err)
	}
	require.NoError(t, appender.Commit())
	_, err = writer.Flush(t.Context())
	require.NoError(t, err)
	return dir
}
