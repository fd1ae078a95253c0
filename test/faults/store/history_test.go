//go:build linux

package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

const (
	historyHosts = 8
	// smallCeiling makes a node that is sent history cut blocks every few seconds.
	smallCeiling = "256MiB"
)

func TestAFolderKeepsHistoryThroughKillsWhileItBuildsBlocks(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	killDuringHistory(t, newSite(t, 1, historyHosts, "--max-memory", smallCeiling))
}

func TestMinIOKeepsHistoryThroughKillsWhileItBuildsBlocks(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	location := buckettest.StartMinIO(t).NewLocation(t)
	killDuringHistory(t, newSite(t, 1, historyHosts, "--max-memory", smallCeiling, "--bucket", location, "--logs", "2"))
}

func killDuringHistory(t *testing.T, s *site) {
	end := time.Now()
	hosts := fleet.WriterConfig{Model: fleet.DefaultModel(), To: historyHosts, Protocol: fleet.V1, Start: end.Add(-24 * time.Hour)}
	config, err := job{Hosts: hosts, Site: s.access()}.writerConfig()
	require.NoError(t, err)
	writer, err := fleet.NewWriter(config)
	require.NoError(t, err)
	loaded := make(chan error, 1)
	go func() { loaded <- writer.Load(t.Context(), end) }()

	pauses := rand.New(rand.NewPCG(1, 2))
	kills := 0
	for ; len(loaded) == 0; kills++ {
		require.Less(t, time.Since(end), 8*time.Minute, "the history does not load: %+v", writer.Stats())
		// The pauses grow, so that even a slow machine comes to finish its blocks.
		time.Sleep(time.Duration((1 + pauses.Float64()) * float64(kills+1) * float64(time.Second)))
		s.end(syscall.SIGKILL, s.nodes...)
		s.start(s.nodes...)
	}
	require.NoError(t, <-loaded)

	// So small a node would rightly refuse to read all hosts' days at once.
	s.end(syscall.SIGKILL, s.nodes...)
	for _, p := range s.nodes {
		p.Args[slices.Index(p.Args, smallCeiling)] = "2GiB"
	}
	s.start(s.nodes...)
	assert.Equal(t, writer.Stats().Samples, readBack(t, s.admin, writer.Record()))
	logs, err := s.admin.Status(t.Context())
	require.NoError(t, err)
	var blocks int64
	for _, log := range logs {
		assert.Empty(t, log.Gaps)
		blocks += log.Blocks
	}
	assert.Positive(t, blocks)
	t.Logf("After %d kills, %d blocks: %+v", kills, blocks, writer.Stats())
}

// readBack compares every acknowledged sample with the model, and returns how many there were.
func readBack(t testing.TB, client *storeapi.Client, record *fleet.Record) int64 {
	var verified atomic.Int64
	var checks errgroup.Group
	checks.SetLimit(max(8, runtime.GOMAXPROCS(0)))
	for _, host := range record.Hosts {
		checks.Go(func() error {
			simulated := record.Model.Host(host.Host)
			from, to := simulated.Time(host.First), simulated.Time(host.AckedBefore(math.MaxInt64))
			stored, err := readSeries(t.Context(), client, fleet.HostName(host.Host), from, to)
			if err != nil {
				return err
			}
			for _, sent := range record.Model.Samples(host.Host, host.Host+1, from, to) {
				sent.Samples = slices.DeleteFunc(sent.Samples, func(s series.Sample) bool { return simulated.Missed(simulated.Scrape(s.T)) })
				if !slices.EqualFunc(sent.Samples, stored[sent.Labels.String()], func(a, b series.Sample) bool { return a.T == b.T && a.Same(b) }) {
					return fmt.Errorf("the store's samples of %s differ from those that it acknowledged", sent.Labels)
				}
				verified.Add(int64(len(sent.Samples)))
			}
			return nil
		})
	}
	require.NoError(t, checks.Wait())
	return verified.Load()
}
