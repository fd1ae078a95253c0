package unplanned

import (
	"fmt"
	"net/http"
	"net/url"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

// BenchmarkBesideHeavyQueries prints the times of a host's write, and of a stand-in's read of one host, while
// four clients for each core ask for every sample. Set GOMAXPROCS, which the nodes inherit, to less than the machine has.
func BenchmarkBesideHeavyQueries(b *testing.B) {
	c, at := startTerrace(b), time.Now().Add(-15*time.Minute)
	record(b, at.Add(-*history), at).send(b, c.WriteURLs()...)
	store, err := storeapi.NewClient(storeapi.Config{Addresses: []string{c.RawQuery}, HTTP: http.DefaultClient})
	require.NoError(b, err)
	heavy := "/api/v1/query?query=" + url.QueryEscape(`sum(last_over_time({host=~".+"}[3h]))`)

	for _, phase := range [][2]string{{"idle", ""}, {"through an engine", c.Query[0]}, {"at the store", c.RawQuery}} {
		var done atomic.Bool
		var answered atomic.Int64
		var crowd sync.WaitGroup
		for i := 0; i < 4*runtime.GOMAXPROCS(0) && phase[1] != ""; i++ {
			crowd.Go(func() {
				for ; !done.Load(); answered.Add(1) {
					succeed(b, http.MethodGet, phase[1]+heavy, nil)
				}
			})
		}
		var writes, reads []time.Duration
		for range 10 {
			at = at.Add(15 * time.Second)
			for host, bodies := range record(b, at.Add(-15*time.Second), at) {
				time.Sleep(10 * time.Millisecond)
				writes = append(writes, timed(func() { Batch{bodies}.send(b, c.WriteURLs()[host%len(c.Agents)]) }))
				reads = append(reads, timed(func() { readHost(b, store, host, at) }))
			}
		}
		count := answered.Load()
		done.Store(true)
		crowd.Wait()
		fmt.Printf("%-18s write p50 %8v p99 %8v   read p50 %8v p99 %8v   %d heavy queries\n", phase[0],
			percentile(writes, 50), percentile(writes, 99), percentile(reads, 50), percentile(reads, 99), count)
	}
}

func readHost(b *testing.B, store *storeapi.Client, host int, at time.Time) {
	q, err := store.Querier(at.Add(-10*time.Minute).UnixMilli(), at.UnixMilli())
	require.NoError(b, err)
	defer q.Close()
	set, series := q.Select(b.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "host", fleet.HostName(host))), 0
	for set.Next() {
		series++
	}
	require.NoError(b, set.Err())
	require.NotZero(b, series)
}

// BenchmarkRefusals prints how soon an engine refuses queries that are past its default limits.
func BenchmarkRefusals(b *testing.B) {
	c, now := startTerrace(b), time.Now()
	write := func(name string, requests, batch, samples int) {
		all := make(Batch, runtime.GOMAXPROCS(0))
		var encoders sync.WaitGroup
		for sender := range all {
			encoders.Go(func() {
				one := make([]series.Series, batch)
				values := make([]series.Sample, samples)
				for j := range values {
					values[j] = series.Sample{T: now.UnixMilli() - int64(samples-j)*1000, F: float64(j % 97)}
				}
				for r := sender; r < requests; r += len(all) {
					for i := range one {
						one[i] = series.Series{Labels: labels.FromStrings("__name__", name, "host", strconv.Itoa(r), "i", strconv.Itoa(i)), Samples: values}
					}
					all[sender] = append(all[sender], remotewrite.Encode(one))
				}
			})
		}
		encoders.Wait()
		all.send(b, c.RawQuery+"/api/v1/write?direct=true")
	}
	write("long", 50, 1000, 1000)
	write("wide", 300, 10_000, 1)
	for _, query := range [][3]string{
		{"3 million series", "count(last_over_time(wide[1h]))", "max-series"},
		{"2 billion samples", "0" + strings.Repeat(" + sum(sum_over_time(long[1h]))", 40), "max-samples"},
	} {
		var body []byte
		took := timed(func() {
			_, body = call(b.Context(), http.MethodGet, c.Query[0]+"/api/v1/query?query="+url.QueryEscape(query[1]), nil)
		})
		require.Contains(b, string(body), query[2])
		fmt.Printf("%-18s refused in %v\n", query[0], took.Round(time.Millisecond))
	}
}
