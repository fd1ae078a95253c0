package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// These stories are of sources that have other writers than their own agent.

// importSamples is `terrace import`, for samples of one host.
func (s *story) importSamples(samples ...sample) {
	var batch samplelog.Batch
	batch.Add(seriesOfSamples(samples)[0])
	s.sent.send(samples)
	imported := attempt{began: time.Now().UnixMilli(), samples: samples}
	_, err := s.admin.Import(s.ctx, logOf(samples[0].host, s.layout.logs), batch.Encode())
	require.NoError(s.t, err)
	s.sent.acknowledge(imported)
}

// importHours gives a host a sample for each of the last hours, and returns them oldest first.
// Retention counts only the time that blocks cover.
func (s *story) importHours(hours int) (hourly []sample) {
	now := time.Now().Truncate(time.Hour)
	for ago := hours; ago > 0; ago-- {
		hourly = append(hourly, sample{0, now.Add(-time.Duration(ago) * time.Hour).UnixMilli()})
	}
	s.importSamples(hourly...)
	return hourly
}

// The first host goes on through an agent that has none of its past. The second never writes again.
func TestAnEmptyAgentDoesNotPassForImportedHistory(t *testing.T) {
	tellOn(t, inBucket, func(s *story) {
		old := time.Now().Add(-20 * time.Hour).Truncate(time.Minute).UnixMilli()
		s.bursts = append(s.bursts, old)
		s.importSamples(s.late(0, 1))
		s.importSamples(s.late(1, 1))
		s.burst(0, 0)
		s.rebuild(29 * time.Hour)
	})
}

func TestClonedAgentsEachWriteOneHost(t *testing.T) {
	tell(t, func(s *story) {
		s.burst(0, 0)
		time.Sleep(6 * time.Minute)
		s.clone(s.all("agent")[0], s.all("agent")[1], s.rng)
		for number := 1; number < slots; number++ {
			s.writeOne(s.all("agent")[number%2], s.late(0, number))
			s.reviewBursts(s.sent, s.bursts)
		}
		s.rebuild(29 * time.Hour)
	})
}

func TestARulerThatWritesEveryHostCostsNoStandIn(t *testing.T) {
	tell(t, func(s *story) {
		s.grow("agent", 3)
		ruler := s.all("agent")[2]
		run := func() {
			for range 3 {
				s.scrape(0, 1)
				var recorded []series.Series
				for host := range 2 {
					recorded = append(recorded, one(time.Now().UnixMilli(), 1, "__name__", "host:g:sum", "host", hostName(host)))
				}
				require.NoError(s.t, s.write(ruler, nil, recorded))
			}
			s.bursts = append(s.bursts, time.Now().Truncate(time.Minute).UnixMilli())
			s.rebuild(time.Hour)
		}
		run()
		require.Zero(s.t, s.count(func(m message) bool { return standInRead(m) || m.to == ruler.id && m.method == pull.AgentPanes.Name }, run))
	})
}

// one returns a series with one sample.
func one(at int64, value float64, pairs ...string) series.Series {
	return series.Series{Labels: labels.FromStrings(pairs...), Samples: []series.Sample{{T: at, F: value}}}
}

// A bucket takes about ten objects a second from each log.
func TestManyWritersOfOneSourceShareObjects(t *testing.T) {
	tellOn(t, inBucket, func(s *story) {
		s.writeOne(nil, sample{0, time.Now().Truncate(time.Minute).UnixMilli()})
		began := time.Now()
		for writer := range 200 {
			s.clients.Go(func() {
				assert.NoError(s.t, s.write(nil, nil, []series.Series{one(began.UnixMilli(), 1, "__name__", "x", "writer", fmt.Sprint(writer))}))
			})
		}
		s.clients.Wait()
		require.Less(s.t, time.Since(began), 2*time.Second)
	})
}

// The first replica's late batch has only x. It fills the hole that made the second the leader, and so changes y.
func TestALateBatchOfAReplicaRepairsOtherMetrics(t *testing.T) {
	tell(t, func(s *story) {
		const expr = `sum(max_over_time(y[1m]))`
		s.installQueries(s.rng, []plan.Query{{Name: "y", Expr: expr, History: 3 * time.Hour.Milliseconds()}})
		start := time.Now().Add(-2 * time.Hour).Truncate(time.Minute).UnixMilli()
		write := func(metric, replica string, value float64, fromMinute, toMinute int64) {
			copied := series.Series{Labels: labels.FromStrings("__name__", metric, "host", "h0", "__replica__", replica)}
			for at := start + fromMinute*60_000; at < start+toMinute*60_000; at += 15_000 {
				copied.Samples = append(copied.Samples, series.Sample{T: at, F: value})
			}
			require.NoError(s.t, s.write(s.all("agent")[0], nil, []series.Series{copied}))
		}
		graph := func() map[point]float64 {
			require.NoError(s.t, s.wait(s.all("engine")[0]))
			stored := s.graphOf(expr, start, start+90*60_000, query.FromStore)
			require.Equal(s.t, stored, s.graphOf(expr, start, start+90*60_000, query.FromSummary))
			return stored
		}
		write("y", "a", 1, 0, 40)
		write("y", "a", 1, 50, 90)
		write("y", "b", 2, 1, 90)
		before := graph()
		write("x", "a", 1, 40, 50)
		require.NotEqual(s.t, before, graph(), "the story no longer changes the leader")
	})
}

// graphOf returns the points of a query at each minute.
func (s *story) graphOf(expr string, from, to int64, origin query.Origin) map[point]float64 {
	a, err := s.all("engine")[0].engine.Queries.Query(s.ctx, query.Request{Query: expr, Start: from, End: to, Step: 60_000, MaxLag: time.Minute, Origin: origin})
	require.NoError(s.t, err)
	defer a.Close()
	return points(a)
}

func TestSummariesForgetWhatRetentionHasDeleted(t *testing.T) {
	tell(t, func(s *story) {
		hourly := s.importHours(104)
		s.installHistory(s.rng, 110*time.Hour)
		require.NoError(s.t, s.wait(s.all("engine")[0]))
		oldest := hourly[0].t
		require.Len(s.t, s.graphOf(shapes[0].expr, oldest, oldest, query.FromSummary), 1)

		for _, m := range s.all("controller") { // They would shorten the plan.
			s.crash(m, s.rng)
		}
		require.NoError(s.t, s.admin.SetRetention(s.ctx, 56*time.Hour))
		time.Sleep(5 * time.Minute)
		require.Empty(s.t, s.graphOf(shapes[0].expr, oldest, oldest, query.FromStore), "the story no longer deletes that sample")
		require.Empty(s.t, s.graphOf(shapes[0].expr, oldest, oldest, ""))
	})
}

// An agent's key lies on a monitored host. This one calls the store by itself.
func TestAnAgentsKeyOpensOnlyItsOwnSources(t *testing.T) {
	tell(t, func(s *story) {
		s.burst(0, 0)
		s.burst(1, 1)
		client := s.storeClient(s.all("agent")[1].life, nil)
		read := func(host int) error {
			_, err := client.Sources(s.ctx, 0, storeapi.SourcesRequest{Sources: []plan.Source{plan.Source("host=" + hostName(host))}})
			return err
		}
		write := func(as string) error {
			repeat := seriesOfSamples([]sample{s.late(0, 0)})
			_, err := client.Append(s.ctx, storeapi.Write{Writer: header.Writer{ID: as, Address: "elsewhere"}, Series: repeat})
			return err
		}
		require.NoError(s.t, read(1))
		require.True(s.t, wire.Is(read(0), wire.Denied))
		require.True(s.t, wire.Is(write("agent-0"), wire.Denied))
		_, err := client.AppendCatalog(s.ctx, objectlog.Position{}, []byte("x"))
		require.True(s.t, wire.Is(err, wire.Denied), err)

		for range 10 {
			require.NoError(s.t, write("agent-1"))
		}
		for _, m := range s.all("aggregator") {
			s.wipe(m)
		}
		require.Zero(s.t, s.count(func(m message) bool { return m.to == "elsewhere" }, func() { s.rebuild(time.Hour) }), "repeats made a hint")
	})
}
