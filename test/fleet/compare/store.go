//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/unplanned"
)

const (
	// storeHistory is loaded in equal parts, one for each round. Each part ends with a minute of single scrapes.
	storeHistory = 15 * time.Minute
	storeAgents  = 20
)

// store times what summaries do not help with, beside Prometheus: writes through agents, and raw queries and
// look-ups through an engine. Prometheus, the engine and the raw store share the serving cores, and take turns.
func (b *bench) store(ctx context.Context) error {
	terrace, err := b.terrace(ctx, "terrace", min(b.Hosts, storeAgents), 1, nil)
	if err != nil {
		return err
	}
	terrace.serving = append(terrace.serving, terrace.role("raw")...)
	prometheus, err := b.prometheus(ctx)
	if err != nil {
		return err
	}
	systems, end := [2]*system{prometheus, terrace}, time.Now().Truncate(time.Second)
	if err := terrace.wait(ctx); err != nil {
		return err
	}
	part := storeHistory / time.Duration(b.Rounds)
	for round := range b.Rounds {
		to := end.Add(-part * time.Duration(b.Rounds-1-round))
		scrapes := to.Add(-min(time.Minute, part/2))
		if err := b.ingest(ctx, systems, "backlog", to.Add(-part), scrapes, 2); err != nil {
			return err
		}
		if err := b.ingest(ctx, systems, "scrapes", scrapes, to, 4); err != nil {
			return err
		}
	}

	return b.askAll(ctx, systems, end)
}

// askAll times raw queries and look-ups over the storeHistory before end.
func (b *bench) askAll(ctx context.Context, systems [2]*system, end time.Time) error {
	instant := func(expr string) string {
		return fmt.Sprintf("query?time=%d&query=%s", end.Unix(), url.QueryEscape(expr))
	}
	graph := func(expr string) string {
		return fmt.Sprintf("query_range?start=%d&end=%d&step=30&query=%s", end.Add(-storeHistory).Unix(), end.Unix(), url.QueryEscape(expr))
	}
	between, host := fmt.Sprintf("start=%d&end=%d", end.Add(-storeHistory).Unix(), end.Unix()), fleet.HostName(0)
	service := fleet.ServiceName(min(2, b.Hosts/storeAgents))
	for range b.Rounds {
		for _, request := range [][2]string{
			{"one_series", instant(`up{host="` + host + `"}`)},
			{"one_host", graph(`sum by (mode) (rate(node_cpu_seconds_total{host="` + host + `"}[5m]))`)},
			{"one_service", graph(`histogram_quantile(0.99, sum by (le) (rate(http_request_duration_seconds_bucket{service="` + service + `"}[5m])))`)},
			{"rates", graph(`sum by (service) (rate(http_requests_total[5m]))`)},
			{"each_rate", graph(`rate(http_requests_total[5m])`)},
			{"p99", instant(fleet.ExampleQuery)},
			{"native_p99", instant(`histogram_quantile(0.99, sum by (service) (rate(rpc_duration_seconds[5m])))`)},
			{"increase", instant(`sum by (service) (increase(http_requests_total[1h]))`)},
			{"count_all", instant(`count by (__name__) ({host=~".+"})`)},
			{"names", "labels?" + between},
			{"values", "label/service/values?" + between},
			{"values_of_metric", "label/route/values?match[]=http_request_duration_seconds_bucket&" + between},
			{"few_series", "series?match[]=up&" + between},
			{"limited_series", "series?limit=100&match[]=http_requests_total&" + between},
			{"many_series", "series?match[]=http_requests_total&" + between},
		} {
			if err := b.ask(ctx, systems, request[0], request[1]); err != nil {
				return fmt.Errorf("%s: %w", request[0], err)
			}
		}
	}
	return nil
}

// turns times each of two systems in the order ABBAAB..., in pairs, for as long as more says.
func turns(more func(pairs int) bool, do func(pair, system int) error) (milliseconds [2][]float64, err error) {
	for pair := 0; err == nil && more(pair); pair++ {
		for n := 0; n < 2 && err == nil; n++ {
			i, began := (pair+n)%2, time.Now()
			err = do(pair, i)
			milliseconds[i] = append(milliseconds[i], time.Since(began).Seconds()*1000)
		}
	}
	return milliseconds, err
}

// printRatio gives the first system's median time, and the second's as a multiple of it.
func (b *bench) printRatio(name string, first *system, milliseconds [2][]float64) {
	median := func(all []float64) float64 { return (percentile(all, 50) + all[len(all)/2]) / 2 }
	theirs := median(milliseconds[0])
	b.print(name, "%s=%.4g ratio=%.2f", first.name, theirs, median(milliseconds[1])/theirs)
}

// ingest has all hosts write at once, in some equal batches.
func (b *bench) ingest(ctx context.Context, systems [2]*system, name string, from, to time.Time, count int) (err error) {
	if err := b.moveDriver(b.cores.all); err != nil {
		return err
	}
	batches, each := make([]unplanned.Batch, count), to.Sub(from)/time.Duration(count)
	for i := range batches {
		start := from.Add(each * time.Duration(i))
		batches[i], err = unplanned.Record(ctx, b.full(), b.Hosts, start, start.Add(each))
		if err != nil {
			return err
		}
	}
	if err := b.focus(systems[:]...); err != nil {
		return err
	}
	times, err := turns(func(pairs int) bool { return pairs < count }, func(pair, i int) error { return batches[pair].Send(ctx, systems[i].writes...) })
	if err == nil {
		b.printRatio("write_"+name, systems[0], times)
	}
	return err
}

// ask times a request, to which the answers must be the same.
func (b *bench) ask(ctx context.Context, systems [2]*system, name, path string) error {
	var bodies [2][]byte
	began := time.Now()
	times, err := turns(func(pairs int) bool { return pairs < 2 || time.Since(began) < b.Phase/5 }, func(_, i int) (err error) {
		bodies[i], err = get(ctx, systems[i].query+"/api/v1/"+path)
		return err
	})
	var answers [2][]item
	for i := 0; i < 2 && err == nil; i++ {
		answers[i], err = items(bodies[i])
	}
	if err != nil {
		return err
	}
	same := slices.EqualFunc(answers[0], answers[1], item.equal)
	if strings.Contains(path, "limit=") { // Any series will do.
		same = len(answers[0]) == len(answers[1])
	}
	if len(answers[0]) == 0 || !same {
		return fmt.Errorf("the answers are empty or differ: %.300s and %.300s", bodies[0], bodies[1])
	}
	b.printRatio(name, systems[0], times)
	if b.Profiles == "" || systems[1].cluster == nil {
		return nil
	}
	// Profiling slows a request, so it has turns of its own.
	profiling, done := context.WithCancel(ctx)
	terrace := systems[1]
	raw := &system{name: "raw", query: terrace.cluster.RawQuery}
	return together(func() error {
		defer done()
		profile := func(s *system) func() error { return func() error { return b.profile(ctx, s, name, b.Phase/2) } }
		return together(profile(systems[0]), profile(terrace), profile(raw))
	}, func() error {
		_, err := turns(func(int) bool { return profiling.Err() == nil }, func(_, i int) error {
			_, err := get(ctx, systems[i].query+"/api/v1/"+path)
			return err
		})
		return err
	})
}

// item is a series of a result, or an entry of a list.
type item struct {
	name   string
	points []model.SamplePair
}

// equal allows for sums in another order.
func (a item) equal(b item) bool {
	return a.name == b.name && slices.EqualFunc(a.points, b.points, func(p, q model.SamplePair) bool {
		return p.Timestamp == q.Timestamp && (p.Value.Equal(q.Value) || max(p.Value-q.Value, q.Value-p.Value) <= 1e-9*max(p.Value, -p.Value))
	})
}

func items(body []byte) (all []item, err error) {
	var (
		list   struct{ Data []json.RawMessage }
		answer struct {
			Data struct {
				Result []struct {
					Metric model.Metric
					Value  model.SamplePair
					Values []model.SamplePair
				}
			}
		}
	)
	if json.Unmarshal(body, &list) != nil {
		err = json.Unmarshal(body, &answer)
	}
	for _, entry := range list.Data {
		all = append(all, item{name: string(entry)})
	}
	for _, s := range answer.Data.Result {
		all = append(all, item{s.Metric.String(), append(s.Values, s.Value)})
	}
	slices.SortFunc(all, func(a, b item) int { return strings.Compare(a.name, b.name) })
	return all, err
}
