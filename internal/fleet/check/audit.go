package check

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	stale "github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/fleet/load"
)

const (
	// auditSpan is the time, in milliseconds, that one query of an audit reads of one host.
	auditSpan = 20 * 60_000
	// auditWorkers stays within the number of raw queries that a store runs at once.
	auditWorkers = 8
)

// AuditReport says whether a raw store holds what it acknowledged.
type AuditReport struct {
	Hosts int `json:"hosts"`
	// Samples counts acknowledged samples and staleness markers, and Lost those of them that are missing.
	Samples int64 `json:"samples"`
	Lost    int64 `json:"lost"`
	// Foreign counts stored samples that differ from the model or were never sent.
	Foreign  int64    `json:"foreign"`
	Problems []string `json:"problems"`
}

// AllRight reports whether the audit found nothing amiss.
func (r *AuditReport) AllRight() bool { return r.Lost == 0 && r.Foreign == 0 }

func (r *AuditReport) String() string {
	text := fmt.Sprintf("Audit:    %d acknowledged samples of %d hosts: %d lost, %d changed or never sent\n", r.Samples, r.Hosts, r.Lost, r.Foreign)
	for _, problem := range r.Problems {
		text += "  " + problem + "\n"
	}
	return text
}

func (r *AuditReport) note(count *int64, what string, series labels.Labels, t int64) {
	if *count++; len(r.Problems) < maxProblems {
		r.Problems = append(r.Problems, fmt.Sprintf("%s: %s at %d", what, series, t))
	}
}

// Audit reads back all samples of an evenly spaced share of the hosts from a Prometheus query API,
// and compares each with the model. The senders must have stopped.
func Audit(ctx context.Context, record *fleet.Record, rawQuery string, share float64) (*AuditReport, error) {
	var hosts []*fleet.HostRecord
	for i := range record.Hosts {
		if math.Ceil(float64(i+1)*share) > math.Ceil(float64(i)*share) {
			hosts = append(hosts, &record.Hosts[i])
		}
	}
	client := load.NewClient()
	defer client.Close()
	var mu sync.Mutex
	total := &AuditReport{Hosts: len(hosts)}
	return total, each(ctx, auditWorkers, hosts, func(host *fleet.HostRecord) error {
		a := auditor{client: client, url: rawQuery, model: record.Model, host: host}
		clock := record.Model.Clock(host.Host)
		for from := clock.Time(host.First); from <= clock.Time(host.SentBefore(math.MaxInt64)); from += auditSpan {
			if err := a.span(ctx, from, from+auditSpan-1); err != nil {
				return fmt.Errorf("auditing %s: %w", fleet.HostName(host.Host), err)
			}
		}
		mu.Lock()
		defer mu.Unlock()
		total.Samples, total.Lost, total.Foreign = total.Samples+a.Samples, total.Lost+a.Lost, total.Foreign+a.Foreign
		total.Problems = append(total.Problems, a.Problems[:min(len(a.Problems), maxProblems-len(total.Problems))]...)
		return nil
	})
}

type auditor struct {
	AuditReport
	client *load.Client
	url    string
	model  fleet.Model
	host   *fleet.HostRecord
	body   bytes.Buffer
}

// query returns the series of an instant query, by their labels.
func (a *auditor) query(ctx context.Context, expr string, t int64) (map[string]Series, error) {
	answer := a.client.Ask(ctx, []string{a.url}, load.Instant(expr, time.UnixMilli(t)), &a.body)
	if answer.Status != http.StatusOK {
		return nil, fmt.Errorf("%s: HTTP %d: %s%.300s", expr, answer.Status, answer.Failure, a.body.Bytes())
	}
	var response Response
	if err := json.Unmarshal(a.body.Bytes(), &response); err != nil {
		return nil, err
	}
	series := map[string]Series{}
	for _, s := range response.Data.Result {
		series[labels.FromMap(s.Metric).String()] = s
	}
	return series, nil
}

func (a *auditor) span(ctx context.Context, from, to int64) error {
	selector := fmt.Sprintf("{host=%q}", fleet.HostName(a.host.Host))
	stored, err := a.query(ctx, fmt.Sprintf("%s[%dms]", selector, to-from+1), to)
	if err != nil {
		return err
	}
	data := newScrapes(a.model, a.host, from, to)
	acked, ended := data.Time(a.host.AckedBefore(math.MaxInt64)), map[int64][]labels.Labels{}
	for _, series := range data.series {
		want, key := data.samples(series, from, to, data.last), series.Labels.String()
		if n := len(want.Floats) - 1; n >= 0 && stale.IsStaleNaN(want.Floats[n].F) {
			if t := want.Floats[n].T; t <= acked {
				ended[t] = append(ended[t], series.Labels)
			}
			want.Floats = want.Floats[:n]
		}
		compare(a, series.Labels, acked, want.Floats, stored[key].Values,
			func(p promql.FPoint) int64 { return p.T }, func(p Point) int64 { return p.T },
			func(want promql.FPoint, got Point) bool { return want.F == got.V })
		compare(a, series.Labels, acked, want.Histograms, stored[key].Histograms,
			func(p promql.HPoint) int64 { return p.T }, func(p model.SampleHistogramPair) int64 { return int64(p.Timestamp) }, sameHistogram)
		delete(stored, key)
	}
	for _, s := range stored {
		a.note(&a.Foreign, "never sent", labels.FromMap(s.Metric), to)
	}

	// The API hides staleness markers. A series whose marker was lost outlives it.
	for t, all := range ended {
		live, err := a.query(ctx, selector, t)
		if err != nil {
			return err
		}
		for _, series := range all {
			a.Samples++
			if _, ok := live[series.String()]; ok {
				a.note(&a.Lost, "lost staleness marker", series, t)
			}
		}
	}
	return nil
}

// compare walks the samples sent and the samples stored, which are both in time order.
func compare[W, G any](a *auditor, series labels.Labels, acked int64, sent []W, stored []G,
	sentAt func(W) int64, storedAt func(G) int64, equal func(W, G) bool,
) {
	for _, want := range sent {
		t := sentAt(want)
		for ; len(stored) > 0 && storedAt(stored[0]) < t; stored = stored[1:] {
			a.note(&a.Foreign, "never sent", series, storedAt(stored[0]))
		}
		if t <= acked {
			a.Samples++
		}
		if len(stored) > 0 && storedAt(stored[0]) == t {
			if !equal(want, stored[0]) {
				a.note(&a.Foreign, "changed", series, t)
			}
			stored = stored[1:]
		} else if t <= acked {
			a.note(&a.Lost, "lost", series, t)
		}
	}
	for _, got := range stored {
		a.note(&a.Foreign, "never sent", series, storedAt(got))
	}
}

func sameHistogram(want promql.HPoint, got model.SampleHistogramPair) bool {
	// The API leaves out empty buckets.
	counts := slices.DeleteFunc(slices.Clone(want.H.PositiveBuckets), func(count float64) bool { return count == 0 })
	return want.H.Count == float64(got.Histogram.Count) && want.H.Sum == float64(got.Histogram.Sum) &&
		slices.EqualFunc(counts, got.Histogram.Buckets, func(count float64, b *model.HistogramBucket) bool { return count == float64(b.Count) })
}
