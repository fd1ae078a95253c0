package api

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/query"
)

const (
	maxSteps = 11_000
	// maxEvalTime is the furthest time from 1970, in milliseconds, that the Prometheus engine can hold.
	maxEvalTime = math.MaxInt64 / int64(time.Millisecond)
)

var errTruncated = errors.New("results truncated due to limit")

func (s *server) instant(w http.ResponseWriter, r *http.Request) error {
	p := &params{request: r}
	at := p.evaluable("time", p.timeOr("time", s.engine.Now()))
	return s.answer(w, p, query.Request{Start: at, End: at})
}

func (s *server) ranged(w http.ResponseWriter, r *http.Request) error {
	p := &params{request: r}
	req := query.Request{Start: p.evaluable("start", p.time("start")), End: p.evaluable("end", p.time("end"))}
	if req.End < req.Start {
		p.fail("end", errors.New("end timestamp must not be before start time"))
	}
	step := p.duration("step")
	switch req.Step = step.Milliseconds(); {
	case p.err != nil:
	case step <= 0:
		p.fail("step", errors.New("zero or negative query resolution step widths are not accepted. Try a positive integer"))
	case req.Step == 0:
		p.fail("step", errors.New("query resolution step widths under 1ms are not accepted"))
	case (req.End-req.Start)/req.Step > maxSteps:
		return badData{errors.New("exceeded maximum resolution of 11,000 points per timeseries. Try decreasing the query resolution (?step=XX)")}
	}
	return s.answer(w, p, req)
}

func (p *params) evaluable(name string, t int64) int64 {
	if t < -maxEvalTime || t > maxEvalTime {
		p.fail(name, errors.New("the time is not between the years 1678 and 2262; give Unix seconds, not milliseconds"))
	}
	return t
}

// answer reads the parameters that both kinds of query have, and runs the query.
func (s *server) answer(w http.ResponseWriter, p *params, req query.Request) error {
	req.Query = p.get("query")
	req.Lookback = p.durationOr("lookback_delta", 0)
	if req.MaxLag = p.durationOr("max_lag", query.DefaultMaxLag); req.MaxLag < 0 {
		p.fail("max_lag", errors.New("max_lag must not be negative"))
	}
	if req.Source = query.Source(p.get("source")); req.Source != "" && req.Source != query.FromSummary && req.Source != query.FromRaw {
		p.fail("source", fmt.Errorf("%q is neither summary nor raw; leave it out to allow both", req.Source))
	}
	limit, timeout := p.limit(), p.durationOr("timeout", 0)
	if p.err != nil {
		return p.err
	}
	ctx := p.request.Context()
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}

	answer, err := s.engine.Query(ctx, req)
	if query.FailureOf(err) == query.Invalid {
		return badParameter("query", err)
	} else if err != nil {
		return err
	}
	defer answer.Close()
	value, cut := truncate(answer.Value, limit)
	if cut {
		answer.Annotations.Add(errTruncated)
	}
	respond(w, answer, req.Query, func(out *encoder) { out.result(value) })
	return nil
}

func truncate(value parser.Value, limit int) (_ parser.Value, cut bool) {
	switch v := value.(type) {
	case promql.Vector:
		return first(v, limit)
	case promql.Matrix:
		return first(v, limit)
	case *query.Columns:
		v.Rows, cut = first(v.Rows, limit)
	}
	return value, cut
}

func first[S ~[]E, E any](all S, limit int) (_ S, cut bool) {
	if limit > 0 && len(all) > limit {
		return all[:limit], true
	}
	return all, false
}

// respond writes a successful response around what data writes.
func respond(w http.ResponseWriter, a *query.Answer, text string, data func(*encoder)) {
	out := newEncoder(w, http.StatusOK)
	defer out.close()
	out.raw(`{"status":"success","data":`)
	data(out)

	var warnings, infos []string
	if len(a.Annotations) > 0 {
		warnings, infos = a.Annotations.AsStrings(text, 10, 10)
	}
	if a.RelativeError > 0 {
		infos = append(infos, "Terrace: approximate answer. Every point is within "+
			strconv.FormatFloat(100*a.RelativeError, 'g', 6, 64)+"% of the exact value (relative error bound).")
	}
	if a.SourcesBehind > 0 {
		infos = append(infos, "Terrace: sources behind: "+strconv.Itoa(a.SourcesBehind)+
			". They have not yet sent their newest samples, so the latest values may change.")
	}
	if len(warnings) > 0 {
		out.raw(`,"warnings":`)
		out.strings(warnings)
	}
	if len(infos) > 0 {
		out.raw(`,"infos":`)
		out.strings(infos)
	}

	out.raw(`,"terrace":{"source":`)
	out.string(string(a.Source))
	if a.Source != query.FromRaw {
		out.raw(`,"generation":`)
		out.buf = strconv.AppendUint(out.buf, a.Generation, 10)
	}
	out.raw(`,"error":{"relative":`)
	out.buf = appendFloat(out.buf, a.RelativeError)
	out.raw(`,"absolute":0},"evaluated_at":`)
	out.buf = appendTime(out.buf, a.EvaluatedAt)
	out.raw(`,"as_of":`)
	out.buf = appendTime(out.buf, a.AsOf)
	out.raw(`,"sources_behind":`)
	out.buf = strconv.AppendInt(out.buf, int64(a.SourcesBehind), 10)
	if a.Reason != "" {
		out.raw(`,"reason":`)
		out.string(a.Reason)
	}
	out.raw(`}}`)
}
