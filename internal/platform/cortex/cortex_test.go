package cortex

import (
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"
)

var shipped = []string{"-config.file", "../../../deploy/cortex/cortex.yaml", "-config.expand-env"}

// replica sets the variables of the replica "a", and returns its DATA, in which the others have been started too.
func replica(t *testing.T, others ...string) (data string) {
	data = t.TempDir()
	for name, value := range map[string]string{"NAME": "a", "DATA": data, "HTTP_PORT": "0", "PEERS": "127.0.0.1:0,127.0.0.1:0,127.0.0.1:0", "ADDRESS": "", "CERT": ""} {
		t.Setenv(name, value)
	}
	for _, name := range others {
		require.NoError(t, os.MkdirAll(filepath.Join(data, name, "tsdb"), 0o750))
	}
	return data
}

func prepare(t *testing.T, flags ...string) error {
	s, err := readSettings(append(shipped, flags...), os.Environ())
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if err := s.awaitSharedBucket(ctx, io.Discard); err != nil { // It would wait for ever.
		return err
	}
	_, err = s.prepare(t.Context(), 0, 0, io.Discard)
	return err
}

func TestABucketForEachMachineIsRefused(t *testing.T) {
	replica(t)
	require.ErrorContains(t, prepare(t), "1 of the 3 replicas")
	require.NoError(t, prepare(t, "-blocks-storage.backend=s3"))
	require.NoError(t, prepare(t, "--blocks-storage.filesystem.dir", "/mnt/shared/bucket"))
	replica(t, "b")
	require.NoError(t, prepare(t))
	t.Setenv("PEERS", strings.Repeat("127.0.0.1:0,", 4)+"127.0.0.1:0")
	require.ErrorContains(t, prepare(t), "2 of the 5 replicas")
}

func TestAnAddressBeyondLoopbackNeedsCertificates(t *testing.T) {
	for address, open := range map[string]bool{"": false, "127.1.2.3": false, "0.0.0.0": true, "192.0.2.1": true} {
		for _, cert := range []string{"", "cortex.raw.pem"} {
			replica(t)
			t.Setenv("ADDRESS", address)
			t.Setenv("CERT", cert)
			s, err := readSettings(shipped, os.Environ())
			require.NoError(t, err)
			require.Equal(t, open && cert == "", s.checkGuarded() != nil, "%q with %q", address, cert)
		}
	}
}

func TestARunningReplicasLogsAreLeftAlone(t *testing.T) {
	replica(t, "b")
	running, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer running.Close()
	t.Setenv("HTTP_PORT", fmt.Sprint(running.Addr().(*net.TCPAddr).Port))
	require.ErrorContains(t, prepare(t), "still running")
}

const now = 100 * time.Hour

// run opens a TSDB, adds the samples of each series, and returns how many samples each series has.
func run(t *testing.T, dir string, series map[string][]time.Duration) map[string]int {
	options := tsdb.DefaultOptions()
	options.OutOfOrderTimeWindow = (56 * time.Hour).Milliseconds()
	db, err := tsdb.Open(dir, nil, nil, options, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	db.DisableCompactions()
	for name, times := range series {
		for _, at := range times {
			appender := db.Appender(t.Context())
			_, err := appender.Append(0, labels.FromStrings(model.MetricNameLabel, name), at.Milliseconds(), 1)
			require.NoError(t, err)
			require.NoError(t, appender.Commit())
		}
	}
	querier, err := db.Querier(math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	defer querier.Close()
	counts := map[string]int{}
	for set := querier.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, ".+")); set.Next(); {
		name := set.At().Labels().Get(model.MetricNameLabel)
		counts[name] += 0
		for samples := set.At().Iterator(nil); samples.Next() != chunkenc.ValNone; {
			counts[name]++
		}
	}
	return counts
}

func TestAPowerCutMovesNoSampleToAnotherSeries(t *testing.T) {
	var fullChunks []time.Duration
	for i := range 500 {
		fullChunks = append(fullChunks, now+time.Duration(i)*time.Second)
	}
	for name, cut := range map[string]struct {
		lost []time.Duration
		left int64
	}{
		"late samples":                      {lost: []time.Duration{now - 5*time.Hour, now - 4*time.Hour}},
		"late samples, and the log is torn": {lost: []time.Duration{now - 5*time.Hour, now - 4*time.Hour}, left: 10},
		"full chunks":                       {lost: fullChunks},
	} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(replica(t, "b"), "a", "tsdb", "tenant")
			run(t, dir, map[string][]time.Duration{"up": {now, now - 3*time.Hour}})
			run(t, dir, map[string][]time.Duration{"orders": cut.lost})
			require.NoError(t, os.Truncate(filepath.Join(dir, "wal", "00000001"), cut.left))

			want := map[string]int{"up": 2, "errors": 1}
			require.NoError(t, prepare(t))
			require.Equal(t, want, run(t, dir, map[string][]time.Duration{"errors": {now + time.Hour}}))
			require.NoError(t, prepare(t))
			require.Equal(t, want, run(t, dir, nil))
		})
	}
}
