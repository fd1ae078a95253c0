// Package api serves the Prometheus HTTP API, with Terrace's two parameters and its one extra object.
package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/promql"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/serve/ruler"
)

// MetadataFunc returns the metadata of one metric, or of all if metric is empty.
type MetadataFunc = func(ctx context.Context, metric string) (map[string][]metadata.Metadata, error)

type server struct {
	answerer *query.Answerer
	metadata MetadataFunc
	// ruler is nil on a node that runs no rules.
	ruler *ruler.Ruler
}

// handler writes a successful response, or returns an error having written nothing.
type handler func(http.ResponseWriter, *http.Request) error

// Register serves the API on mux. A nil metadata means that none is kept.
func Register(mux *http.ServeMux, answerer *query.Answerer, metadata MetadataFunc) {
	RegisterWithRules(mux, answerer, metadata, nil)
}

// RegisterWithRules is Register for a node that runs rules.
func RegisterWithRules(mux *http.ServeMux, answerer *query.Answerer, metadata MetadataFunc, rules *ruler.Ruler) {
	s := &server{answerer, metadata, rules}
	for path, handle := range map[string]handler{
		"query":               s.instant,
		"query_range":         s.ranged,
		"series":              s.series,
		"labels":              s.labelNames,
		"label/{name}/values": s.labelValues,
		"metadata":            s.metricMetadata,
		"format_query":        s.formatQuery,
		"status/buildinfo":    s.buildInfo,
		"rules":               s.rules,
		"alerts":              s.alerts,
		"alertmanagers":       s.alertmanagers,
		// Terrace keeps no exemplars and scrapes nothing, so these lists are empty.
		"query_exemplars":  s.exemplars,
		"targets":          s.constant(`{"activeTargets":[],"droppedTargets":[],"droppedTargetCounts":{}}`),
		"targets/metadata": s.constant(`[]`),
	} {
		mux.Handle("GET /api/v1/"+path, compressed(handle))
		mux.Handle("POST /api/v1/"+path, compressed(handle))
	}
}

func (handle handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	err := parseForm(w, r)
	if err == nil {
		err = handle(w, r.WithContext(schedule.For(r.Context(), clientOf(r))))
	}
	if err == nil {
		return
	}
	status, errorType := classify(err)
	out := newEncoder(w, status)
	out.raw(`{"status":"error","errorType":"` + errorType + `","error":`)
	out.string(err.Error())
	out.raw(`}`)
	out.close()
}

// badData is a fault in a request.
type badData struct{ error }

func badParameter(name string, err error) error {
	return badData{fmt.Errorf("invalid parameter %q: %w", name, err)}
}

// ofQuery blames the parameter for an invalid query, and leaves any other error as it is.
func ofQuery(err error) error {
	if query.FailureOf(err) == query.Invalid {
		return badParameter("query", err)
	}
	return err
}

// unavailable is a failure of the raw store.
type unavailable struct{ error }

// statusClientClosed is what Prometheus, after nginx, answers to a caller that has gone.
const statusClientClosed = 499

func classify(err error) (status int, errorType string) {
	switch kind := query.FailureOf(err); {
	case is[badData](err):
		return http.StatusBadRequest, "bad_data"
	case kind == query.Unavailable || is[unavailable](err):
		return http.StatusServiceUnavailable, "unavailable"
	case is[promql.ErrQueryTimeout](err) || errors.Is(err, context.DeadlineExceeded):
		return http.StatusServiceUnavailable, "timeout"
	case is[promql.ErrQueryCanceled](err) || errors.Is(err, context.Canceled):
		return statusClientClosed, "canceled"
	}
	return http.StatusUnprocessableEntity, "execution"
}

func is[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}
