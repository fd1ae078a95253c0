//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/prompb"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

// Each customer is one counter that rises at a steady rate, so the exact increase over a window is that
// rate times the window. Scrapes are sparse, which shortens the load and leaves an engine's work the same.
const (
	customersPerHost = 1000
	customerScrape   = int64(5 * time.Minute / time.Millisecond)
	topK             = 20
)

// customers has each one's rank, of which its rate follows Zipf's law.
type customers struct {
	ranks  []int
	origin int64
}

func rateOfRank(rank int) float64 { return 1e4 / float64(rank+1) }

func topQuery(window time.Duration) string {
	return fmt.Sprintf("topk(%d, sum by (customer) (increase(shipments_total[%.0fs])))", topK, window.Seconds())
}

// top times the top 20 of 250,000 groups.
func (b *bench) top(ctx context.Context) error {
	start := time.Now().Add(-b.Day - time.Hour).UnixMilli()
	c := customers{rand.New(rand.NewPCG(b.Seed, 1)).Perm(b.Hosts * customersPerHost), start - 1e9}
	windows, file := []time.Duration{time.Hour, b.Day}, []byte("queries:\n")
	for i, w := range windows {
		file = fmt.Appendf(file, "  - {name: top%d, expr: %q, history: 10m, groups: %d, groups_per_agent: %d}\n", i, topQuery(w), len(c.ranks), customersPerHost)
	}
	s, err := b.terrace(ctx, "terrace", b.Hosts, 2, file)
	if err != nil {
		return err
	}
	s.check = c.check

	next := make([]int64, b.Hosts)
	for host := range next {
		next[host] = start + int64(host)*customerScrape/int64(b.Hosts)
	}
	catchUp := func(until int64) error {
		var g errgroup.Group
		g.SetLimit(32)
		for host := range next {
			g.Go(func() (err error) {
				next[host], err = c.write(ctx, s.writes[host], host, next[host], until)
				return err
			})
		}
		return g.Wait()
	}
	for until := start; until < time.Now().UnixMilli(); {
		until += 60 * customerScrape
		if err := catchUp(min(until, time.Now().UnixMilli())); err != nil {
			return err
		}
	}
	if err := catchUp(time.Now().UnixMilli()); err != nil {
		return err
	}
	b.background.Go(func() error {
		for await.Sleep(ctx, time.Second) {
			if err := catchUp(time.Now().UnixMilli()); err != nil && ctx.Err() == nil {
				return err
			}
		}
		return nil
	})
	if err := s.wait(ctx); err != nil {
		return err
	}
	for i := range b.Rounds * len(windows) {
		round, w := i/len(windows), windows[i%len(windows)]
		ask := func(_ *rand.Rand, now time.Time) load.Request {
			r := load.Instant(topQuery(w), now)
			r.Panel = w.String()
			return r
		}
		// At this rate the first query after each new pane is among the slowest 1%.
		if err := b.time(ctx, s, round, phase{name: hours(w), rate: 5, duration: b.Phase, draw: ask}); err != nil {
			return err
		}
	}
	return nil
}

// write sends a host's scrapes from next up to until, and returns the time of the one after.
func (c customers) write(ctx context.Context, url string, host int, next, until int64) (int64, error) {
	if next > until {
		return next, nil
	}
	var message prompb.WriteRequest
	for customer := host * customersPerHost; customer < (host+1)*customersPerHost; customer++ {
		series := prompb.TimeSeries{Labels: []prompb.Label{
			{Name: "__name__", Value: "shipments_total"}, {Name: "customer", Value: strconv.Itoa(customer)}, {Name: "host", Value: fleet.HostName(host)},
		}}
		for t := next; t <= until; t += customerScrape {
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: t, Value: rateOfRank(c.ranks[customer]) * float64(t-c.origin) / 1000})
		}
		message.Timeseries = append(message.Timeseries, series)
	}
	body, err := message.Marshal()
	if err != nil {
		return next, err
	}
	body = s2.EncodeSnappy(nil, body)
	for attempt := 0; attempt < 30; attempt++ {
		var request *http.Request
		request, err = http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
		if err != nil {
			break
		}
		request.Header.Set("Content-Type", "application/x-protobuf")
		request.Header.Set("Content-Encoding", "snappy")
		_, err = send(request)
		if err == nil || !await.Sleep(ctx, time.Second) {
			break
		}
	}
	return next + int64(len(message.Timeseries[0].Samples))*customerScrape, err
}

func (c customers) check(_ context.Context, logs []*load.Log) (*check.Report, error) {
	var results []*check.Result
	for _, log := range logs {
		for i := range log.Answers() {
			a := &log.Answers()[i]
			body, err := log.Body(a.Body)
			if err != nil {
				return nil, err
			}
			var response check.Response
			r := &check.Result{Answer: a, Verdict: check.Right, Envelope: &response.Envelope, Checked: true}
			err = json.Unmarshal(body, &response)
			if err == nil {
				r.Lag, err = c.judge(a, &response)
			}
			results = append(results, r)
			if err != nil {
				r.Verdict, r.Detail = check.Wrong, err.Error()
			}
		}
	}
	return check.Summarize(results), nil
}

func (c customers) judge(a *load.Answer, r *check.Response) (lag time.Duration, err error) {
	window, err := time.ParseDuration(a.Panel)
	if err != nil || r.Terrace == nil || r.Terrace.EvaluatedAt == nil || len(r.Data.Result) != topK {
		return 0, fmt.Errorf("not an answer with %d series: %s", topK, r.Error)
	}
	lag = time.Duration(a.End-int64(*r.Terrace.EvaluatedAt*1000)) * time.Millisecond
	if lag < 0 || lag > time.Minute || r.Terrace.Error.Relative > 0.01 {
		return lag, fmt.Errorf("%v behind, with an error of %v", lag, r.Terrace.Error.Relative)
	}
	for rank, series := range r.Data.Result {
		customer, err := strconv.Atoi(series.Metric["customer"])
		want := rateOfRank(rank) * window.Seconds()
		if err != nil || customer < 0 || customer >= len(c.ranks) || c.ranks[customer] != rank || series.Value == nil ||
			!(math.Abs(series.Value.V/want-1) <= r.Terrace.Error.Relative+1e-9) {
			return lag, fmt.Errorf("place %d is %v = %v, and should have %v", rank+1, series.Metric, series.Value, want)
		}
	}
	return lag, nil
}
