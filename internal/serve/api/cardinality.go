package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

// CardinalityFunc reports where the store's series are, with enough for the first few of each list.
type CardinalityFunc func(ctx context.Context, limit int) (cardinality.Report, error)

// RegisterCardinality serves /api/v1/status/tsdb. The answerer tells a store that is silent from one that takes long to report.
func RegisterCardinality(mux *http.ServeMux, answerer *query.Answerer, report CardinalityFunc) {
	var watched CardinalityFunc = func(ctx context.Context, limit int) (found cardinality.Report, err error) {
		err = answerer.Raw.Store.WhileAnswering(ctx, func(ctx context.Context) (err error) {
			found, err = report(ctx, limit)
			return err
		})
		return found, err
	}
	mux.Handle("GET /api/v1/status/tsdb", compressed(handler(watched.serve)))
}

// tsdbStatus has Prometheus's fields, and then three more.
type tsdbStatus struct {
	HeadStats     headStats          `json:"headStats"`
	ByMetric      cardinality.Counts `json:"seriesCountByMetricName"`
	ValuesByLabel cardinality.Counts `json:"labelValueCountByLabelName"`
	BytesByLabel  cardinality.Counts `json:"memoryInBytesByLabelName"`
	ByPair        cardinality.Counts `json:"seriesCountByLabelValuePair"`
	BySource      cardinality.Counts `json:"seriesCountBySource"`
	ByTeam        cardinality.Counts `json:"seriesCountByTeam"`
	GrowthSince   int64              `json:"growthSince,omitempty"`
}

// headStats describes the hour in which a series must have a sample to count. The store keeps no chunks in memory.
type headStats struct {
	NumSeries     int64 `json:"numSeries"`
	SeriesGrowth  int64 `json:"seriesGrowth"`
	NumLabelPairs int64 `json:"numLabelPairs"`
	ChunkCount    int64 `json:"chunkCount"`
	MinTime       int64 `json:"minTime"`
	MaxTime       int64 `json:"maxTime"`
}

var orders = map[string]cardinality.Order{"": cardinality.ByValue, "value": cardinality.ByValue, "growth": cardinality.ByGrowth}

func listLength(r *http.Request, parameter string, byDefault int) (int, error) {
	length, err := strconv.Atoi(cmp.Or(r.Form.Get(parameter), strconv.Itoa(byDefault)))
	if err != nil || length < 1 || length > cardinality.MaxListed {
		return 0, badParameter(parameter, fmt.Errorf("it must be from 1 to %d", cardinality.MaxListed))
	}
	return length, nil
}

func (f CardinalityFunc) serve(w http.ResponseWriter, r *http.Request) error {
	limit, err := listLength(r, "limit", 10)
	if err != nil {
		return err
	}
	teamLimit, err := listLength(r, "team_limit", limit)
	if err != nil {
		return err
	}
	order := orders[r.Form.Get("sort")]
	if order == nil {
		return badParameter("sort", errors.New("it must be value or growth"))
	}
	report, err := f(r.Context(), limit)
	if err != nil {
		return unavailable{err}
	}
	now := time.Now()
	head := headStats{NumSeries: report.Series.Value, SeriesGrowth: report.Series.Growth, MinTime: now.Add(-time.Hour).UnixMilli(), MaxTime: now.UnixMilli()}
	values, bytes := report.ByLabel()
	for _, label := range values {
		head.NumLabelPairs += label.Value
	}
	data, err := json.Marshal(tsdbStatus{
		HeadStats: head, GrowthSince: report.Since,
		ByMetric: report.Metrics.Top(limit, order), ByPair: report.Pairs.Top(limit, order),
		BySource: report.Sources.Top(limit, order), ByTeam: report.Teams.Top(teamLimit, order),
		ValuesByLabel: values.Top(limit, order), BytesByLabel: bytes.Top(limit, order),
	})
	if err != nil {
		return err
	}
	out := newEncoder(w, http.StatusOK)
	out.raw(`{"status":"success","data":` + string(data) + `}`)
	out.close()
	return nil
}
