package rawclient

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// maxLookUpBytes bounds an answer from the store's Prometheus API.
const maxLookUpBytes = 256 << 20

// longestURLQuery leaves room for headers in the megabyte that a Go server takes before a request's body.
const longestURLQuery = 960 << 10

// lateReach is the age of the oldest late sample that a store's head may hold: what agents send again, and the hours
// until the store has moved it to a block that can be found.
const lateReach = 61 * time.Hour

const metadataPath = "/api/v1/metadata"

// Metadata returns the metadata of one metric family, or of all if metric is empty.
func (r *Remote) Metadata(ctx context.Context, metric string) (map[string][]metadata.Metadata, error) {
	if r.rings != nil {
		return r.rings.metadata(ctx, metric)
	}
	query := url.Values{}
	if metric != "" {
		query.Set("metric", metric)
	}
	return lookUp[map[string][]metadata.Metadata](ctx, r, http.MethodGet, metadataPath, query)
}

func (q *remoteQuerier) LabelNames(ctx context.Context, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	if q.remote.foreign == nil || hints == nil || hints.Limit <= 0 {
		return q.strings(ctx, http.MethodPost, "/api/v1/labels", hints, matchers)
	}
	// Cortex would apply the limit to the series that it looks at, and leave out the names of the others.
	names, notes, err := q.strings(ctx, http.MethodPost, "/api/v1/labels", nil, matchers)
	return names[:min(len(names), hints.Limit)], notes, err
}

func (q *remoteQuerier) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	// The escaped form has only letters, digits and underscores, so a name cannot alter the path.
	escaped := model.EscapeName(name, model.ValueEncodingEscaping)
	if escaped == name && strings.HasPrefix(name, "U__") { // The store would take it for an escaped one.
		escaped = "U__" + strings.ReplaceAll(name, "_", "__")
	}
	path := "/api/v1/label/" + escaped + "/values"
	switch {
	case q.remote.foreign == nil:
		return q.strings(ctx, http.MethodPost, path, hints, matchers)
	case len(q.remote.parameters(q.from, q.to, 0, matchers).Encode()) <= longestURLQuery:
		return q.strings(ctx, http.MethodGet, path, hints, matchers)
	}
	values, err := q.valuesOfSeries(ctx, name, matchers)
	if hints != nil && hints.Limit > 0 {
		values = values[:min(len(values), hints.Limit)]
	}
	return values, nil, err
}

// valuesOfSeries takes a label's values from a list of series, which Cortex gives for a POST too.
func (q *remoteQuerier) valuesOfSeries(ctx context.Context, name string, matchers []*labels.Matcher) (values []string, _ error) {
	set := q.remote.listSeries(ctx, q.from, q.to, 0, matchers)
	for set.Next() {
		if value := set.At().Labels().Get(name); value != "" {
			values = append(values, value)
		}
	}
	slices.Sort(values)
	return slices.Compact(values), set.Err()
}

func (q *remoteQuerier) strings(ctx context.Context, method, path string, hints *storage.LabelHints, matchers []*labels.Matcher) ([]string, annotations.Annotations, error) {
	limit := 0
	if hints != nil {
		limit = hints.Limit
	}
	found, err := lookUp[[]string](ctx, q.remote, method, path, q.remote.parameters(q.from, q.to, limit, matchers))
	slices.Sort(found)
	return found, nil, err
}

func (r *Remote) listSeries(ctx context.Context, from, to int64, limit int, matchers []*labels.Matcher) storage.SeriesSet {
	found, err := lookUp[[]labels.Labels](ctx, r, http.MethodPost, "/api/v1/series", r.parameters(from, to, limit, matchers))
	if err != nil {
		return storage.ErrSeriesSet(err)
	}
	_, room := withRoom(ctx)
	room.series.Add(int64(len(found)))
	series := make([]storage.Series, len(found))
	for i, l := range found {
		series[i] = listSeries{l, func() ([]Sample, error) { return nil, nil }}
	}
	return sortedSet(series)
}

// parameters are those of a look-up. Other stores than Terrace's own need more than the range that is meant.
func (r *Remote) parameters(from, to int64, limit int, matchers []*labels.Matcher) url.Values {
	if r.foreign != nil {
		// Without a start, Cortex asks only its ingesters.
		from = max(from, 1)
		// A TSDB lists late samples in its head only for a range that meets the samples that came in order. So it is asked
		// up to the present, and also lists what came since.
		if to >= time.Now().Add(-lateReach).UnixMilli() {
			to = EndOfTime
		}
	}
	query := url.Values{}
	if from > 0 {
		query.Set("start", model.Time(from).String())
	}
	if to < EndOfTime {
		query.Set("end", model.Time(to).String())
	}
	if limit > 0 {
		query.Set("limit", strconv.Itoa(limit))
	}
	if len(matchers) > 0 {
		parts := make([]string, len(matchers))
		for i, m := range matchers {
			parts[i] = dialect.Text(m)
		}
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches("") }) {
			parts = append(parts, `__name__!=""`)
		}
		query.Set("match[]", "{"+strings.Join(parts, ",")+"}")
	}
	return query
}

func lookUp[T any](ctx context.Context, r *Remote, method, path string, query url.Values) (T, error) {
	var reply struct {
		Data T `json:"data"`
	}
	start, _ := strconv.ParseFloat(query.Get("start"), 64) // 0 if there is none
	u, header := route{pool: r.base, path: path, old: start > 0 && r.needsBlocks(int64(start*1000))}, http.Header{}
	var body []byte
	if method == http.MethodPost {
		body = []byte(query.Encode())
		header.Set("Content-Type", "application/x-www-form-urlencoded")
	} else {
		u.query = query.Encode()
	}
	resp, err := r.do(ctx, method, u, body, header)
	if err != nil {
		return reply.Data, asTooLarge(err)
	}
	defer discard(resp)
	arriving := arriving{memory.Share{Hold: memory.HoldOf(ctx)}}
	defer arriving.Release()
	if err := json.NewDecoder(io.TeeReader(io.LimitReader(resp.Body, maxLookUpBytes), &arriving)).Decode(&reply); err != nil {
		return reply.Data, fmt.Errorf("reading the raw store's answer to %s (at most %d MiB): %w", path, maxLookUpBytes>>20, err)
	}
	return reply.Data, nil
}
