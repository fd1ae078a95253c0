package faults

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// post sends a Remote Write message to a URL, once.
func (s *stage) post(url, proto string, message interface{ Marshal() ([]byte, error) }) (int, http.Header, string) {
	data, err := message.Marshal()
	require.NoError(s.t, err)
	request, err := http.NewRequestWithContext(s.Context(), http.MethodPost, url, bytes.NewReader(snappy.Encode(nil, data)))
	require.NoError(s.t, err)
	request.Header.Set("Content-Type", "application/x-protobuf;proto="+proto)
	request.Header.Set("Content-Encoding", "snappy")
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return response.StatusCode, response.Header, string(text)
}

func (s *stage) postOnce(url string, series prompb.TimeSeries) int {
	status, _, _ := s.post(url, "prometheus.WriteRequest", &prompb.WriteRequest{Timeseries: []prompb.TimeSeries{series}})
	return status
}

func TestWrites(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const (
		kept  = `sum(count_over_time(kept[5m]))`
		good  = `count(good)`
		total = `sum(rate(c[5m]))`
	)
	s := start(t, rig.Config{}, kept, good, total)

	s.run("one series of a hundred is bad", func(t *testing.T, s *stage) {
		batch := []prompb.TimeSeries{s.series("bad", "a", 0, 0, flat(1), "twice", "1", "twice", "2")}
		for i := range 99 {
			batch = append(batch, s.series("good", "a", 0, 0, flat(1), "n", fmt.Sprint(i)))
		}
		status, text := s.Send(0, batch...)
		require.Equal(t, http.StatusBadRequest, status)
		require.Regexp(t, `bad.*twice`, text)
		s.requireValue(99, good, 0)
		s.Write(0, s.series("good", "a", 0, 0, flat(1), "n", "next"))
		s.requireValue(100, good, 0)
	})

	s.run("a sender speaks version 2", func(t *testing.T, s *stage) {
		status, header, text := s.post(s.Agents[0].Write, "io.prometheus.write.v2.Request", &writev2.Request{
			Symbols: []string{"", "__name__", "second", "host", "a"},
			Timeseries: []writev2.TimeSeries{{LabelsRefs: []uint32{1, 2, 3, 4}, Samples: []writev2.Sample{
				{Timestamp: s.at(0).UnixMilli(), Value: 1}, {Timestamp: s.at(15).UnixMilli(), Value: 2},
			}}},
		})
		require.Equal(t, http.StatusNoContent, status, text)
		require.Equal(t, "2", header.Get("X-Prometheus-Remote-Write-Samples-Written"))
		require.Equal(t, "0", header.Get("X-Prometheus-Remote-Write-Histograms-Written"))
		require.Len(t, s.Stored("second")[0].Values, 2)
	})

	s.run("the raw store refuses a batch for good", func(t *testing.T, s *stage) {
		// Only the store knows of the first value, so the agent forwards the second.
		require.Equal(t, http.StatusNoContent, s.postOnce(s.RawQuery+"/api/v1/write?direct=true", s.series("conflict", "a", 0, 0, flat(1))))
		status, text := s.Send(0, s.series("conflict", "a", 0, 0, flat(2)))
		require.Equal(t, http.StatusBadRequest, status)
		require.Contains(t, text, "conflict")
		require.Equal(t, http.StatusNoContent, s.postOnce(s.Agents[0].Write, s.series("conflict", "a", 15, 15, flat(3))))
		require.InDelta(t, 4, s.Value(`sum_over_time(conflict[1m])`, s.at(15), ""), 0)
	})

	s.run("one host's clock is a day ahead", func(t *testing.T, s *stage) {
		now := s.now()
		s.writeHosts("c", 1, 10, now-900, now-60)
		status, _ := s.Send(0, s.series("c", "ahead", now+86400, now+86400, steady(0)))
		require.Equal(t, http.StatusBadRequest, status)
		s.writeHosts("c", 1, 10, now-45, now+540)
		s.requireValue(10, total, now)
		answer := s.Ask(load.Instant(total, time.Now()))
		require.LessOrEqual(t, *answer.Terrace.EvaluatedAt, float64(time.Now().Unix()))
		require.InDelta(t, 10, answer.Data.Result[0].Value.V, 1e-8)
		require.Len(t, s.Stored("c"), 10)
	})

	s.run("the raw store is down", func(t *testing.T, s *stage) {
		s.Pause("raw")
		require.Equal(t, http.StatusServiceUnavailable, s.postOnce(s.Agents[0].Write, s.series("refused", "a", 0, 0, flat(1))))
		s.kill("raw")
		s.Write(0, s.series("refused", "a", 0, 15, flat(1)))
		require.Len(t, s.Stored("refused")[0].Values, 2)
	})

	s.run("a node ends just after an acknowledgement", func(t *testing.T, s *stage) {
		var want float64
		for _, role := range []string{"agent", "raw", "aggregator", "engine", "controller"} {
			for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
				var batch []prompb.TimeSeries
				for i := range 50 {
					batch = append(batch, s.series("kept", "a", 15, 300, flat(1), "n", fmt.Sprint(role, signal, i)))
				}
				s.Write(0, batch...)
				require.NoError(t, s.End(s.Context(), s.IDs(role)[0], signal))
				want += 1000
			}
		}
		s.requireValue(want, kept, 300)
	})
}

func TestHalfAnAnswerIsNeverGiven(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	const total, p90 = `sum(rate(c[5m]))`, `quantile_over_time_by(0.9, c[5m], "__none__")`
	s := start(t, rig.Config{Agents: 2, Aggregators: 2}, total, p90)
	now := s.now()
	s.writeHosts("c", 1, 100, now-900, now+570)

	s.Wait()
	healthy := s.requireSummary(s.Value(p90, s.at(now), "store"), p90, now)
	require.Positive(t, healthy.Terrace.Error.Relative)
	require.NotEmpty(t, healthy.Infos)

	// The other aggregator takes over, and asks the agents themselves.
	s.Pause("aggregator-0")
	s.requireSteadyUntil(100, total, newPane())

	// Now nothing can speak for half of the hosts.
	s.Pause("raw")
	s.Pause("agent-0")
	for ctx := s.Context(); ; time.Sleep(time.Second) {
		status, answer := s.Try(s.Query[0], load.Instant(total, time.Now()))
		if status != http.StatusOK {
			require.Equal(t, http.StatusServiceUnavailable, status)
			require.Equal(t, "unavailable", answer.ErrorType)
			require.Empty(t, answer.Data.Result)
			break
		}
		requireWithin(t, 100, answer.Data.Result[0].Value.V, answer)
		require.NoError(t, ctx.Err())
	}
	// A graph goes on with all of the hosts. Once it too is older than max_lag, it says so.
	for dated := false; !dated; time.Sleep(time.Second) {
		asked := time.Now()
		graph := s.Ask(load.Range(total, asked, 5*time.Minute, 15*time.Second))
		require.Len(t, graph.Data.Result, 1)
		for _, point := range graph.Data.Result[0].Values {
			require.InDelta(t, 100, point.V, 1e-7)
		}
		dated = strings.Contains(strings.Join(graph.Warnings, "\n"), "out of date")
		require.True(t, dated || float64(asked.Unix())-*graph.Terrace.AsOf <= 60, "an old graph has no warning")
	}

	require.NoError(t, s.ResumeAll())
	s.requireValue(100, total, s.now())
}
