package api

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// rawAnswer returns the promises of a response that is about to be read from the raw store.
func (s *server) rawAnswer() *query.Answer {
	now := s.answerer.Arrival()
	return &query.Answer{Origin: query.FromRaw, EvaluatedAt: now, AsOf: now}
}

// lookup reads the parameters of a look-up. It asks for one result past the limit, to learn if there are more.
func lookup(r *http.Request) (l query.Lookup, limit int, err error) {
	p := &params{request: r}
	limit = p.limit()
	if limit > 0 && limit < math.MaxInt {
		l.Limit = limit + 1
	}
	l.Start, l.End = p.timeOr("start", minTime), p.timeOr("end", maxTime)
	l.MaxLag, l.Origin = p.freshness()
	l.Draw = p.draw()
	l.Selectors, err = query.ParseSelectors(r.Context(), r.Form["match[]"])
	if query.FailureOf(err) == query.Unavailable {
		return l, limit, err
	}
	p.fail("match[]", err)
	for _, matchers := range l.Selectors {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m != nil && !m.Matches("") }) {
			p.fail("match[]", errors.New("match[] must contain at least one non-empty matcher"))
		}
	}
	return l, limit, p.err
}

func respondList[E any](w http.ResponseWriter, a *query.Answer, all []E, limit int, write func(*encoder, E)) {
	all, cut := first(all, limit)
	if cut {
		a.Annotations.Add(errTruncated)
	}
	respond(w, a, "", func(out *encoder) { list(out, all, write) })
}

func (s *server) labelNames(w http.ResponseWriter, r *http.Request) error {
	l, limit, err := lookup(r)
	if err != nil {
		return err
	}
	a := s.rawAnswer()
	var names []string
	names, a.Annotations, err = s.answerer.LabelNames(r.Context(), l)
	if err != nil {
		return err
	}
	respondList(w, a, names, limit, (*encoder).string)
	return nil
}

func (s *server) labelValues(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	if strings.HasPrefix(name, "U__") {
		name = model.UnescapeName(name, model.ValueEncodingEscaping)
	}
	if !model.UTF8Validation.IsValidLabelName(name) {
		return badData{fmt.Errorf("invalid label name: %q", name)}
	}
	l, limit, err := lookup(r)
	if err != nil {
		return err
	}
	values, a, err := s.answerer.LabelValues(r.Context(), name, l)
	if err != nil {
		return err
	}
	respondList(w, a, values, limit, (*encoder).string)
	return nil
}

func (s *server) series(w http.ResponseWriter, r *http.Request) error {
	if len(r.Form["match[]"]) == 0 {
		return badData{errors.New("no match[] parameter provided")}
	}
	l, limit, err := lookup(r)
	if err != nil {
		return err
	}
	a := s.rawAnswer()
	var series []labels.Labels
	series, a.Annotations, err = s.answerer.Series(r.Context(), l)
	if err != nil {
		return err
	}
	respondList(w, a, series, limit, (*encoder).labels)
	return nil
}

func (s *server) metricMetadata(w http.ResponseWriter, r *http.Request) error {
	p := &params{request: r}
	limit, perMetric := p.intOr("limit", -1), p.intOr("limit_per_metric", 0)
	if p.err != nil {
		return p.err
	}
	a := s.rawAnswer()
	var all map[string][]metadata.Metadata
	if s.metadata != nil {
		err := s.answerer.Raw.Store.WhileAnswering(r.Context(), func(ctx context.Context) (err error) {
			all, err = s.metadata(ctx, p.get("metric"))
			return err
		})
		if err != nil {
			return unavailable{fmt.Errorf("the raw store gave no metadata; check that it is up, and try again: %w", err)}
		}
	}
	names := slices.Sorted(maps.Keys(all))
	if limit >= 0 {
		names = names[:min(limit, len(names))]
	}
	respond(w, a, "", func(out *encoder) {
		out.raw(`{`)
		for i, name := range names {
			out.comma(i)
			out.string(name)
			out.raw(`:`)
			kept, _ := first(all[name], perMetric)
			list(out, kept, func(out *encoder, m metadata.Metadata) {
				out.labels(labels.FromStrings("type", string(m.Type), "help", m.Help, "unit", m.Unit))
			})
		}
		out.raw(`}`)
	})
	return nil
}

func (s *server) formatQuery(w http.ResponseWriter, r *http.Request) error {
	formatted, err := query.Format(r.Context(), r.Form.Get("query"))
	if err != nil {
		return ofQuery(err)
	}
	respond(w, s.rawAnswer(), "", func(out *encoder) { out.string(formatted) })
	return nil
}

// buildInfo gives as its version that of the Prometheus whose API and engine these are, because clients
// choose features by it. It has no "features" key, which Grafana would take as a sign of Mimir.
func (s *server) buildInfo(w http.ResponseWriter, _ *http.Request) error {
	var revision, date string
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			switch setting.Key {
			case "vcs.revision":
				revision = setting.Value
			case "vcs.time":
				date = setting.Value
			}
		}
	}
	respond(w, s.rawAnswer(), "", func(out *encoder) {
		out.labels(labels.FromStrings("application", "Terrace", "version", dialect.PrometheusVersion, "revision", revision,
			"branch", "", "buildUser", "", "buildDate", date, "goVersion", runtime.Version()))
	})
	return nil
}

// exemplars finds none, but refuses what Prometheus refuses.
func (s *server) exemplars(w http.ResponseWriter, r *http.Request) error {
	p := &params{request: r}
	if p.timeOr("start", minTime) > p.timeOr("end", maxTime) {
		p.fail("end", errors.New("end timestamp must not be before start timestamp"))
	}
	release, err := query.ChargeParsing(r.Context(), p.get("query"))
	if err != nil {
		return ofQuery(err)
	}
	defer release()
	_, err = query.Parse(p.get("query"))
	p.fail("query", err)
	if p.err != nil {
		return p.err
	}
	return s.constant(`[]`)(w, r)
}

func (s *server) constant(data string) handler {
	return func(w http.ResponseWriter, _ *http.Request) error {
		respond(w, s.rawAnswer(), "", func(out *encoder) { out.raw(data) })
		return nil
	}
}
