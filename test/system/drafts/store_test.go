package drafts

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/storage/remote"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/remoteread"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

var (
	recorded    = labels.MustNewMatcher(labels.MatchRegexp, "__name__", "(job|host):.*")
	eachReplica = labels.MustNewMatcher(labels.MatchRegexp, replica.ShownLabel, ".*")
	anyReplica  = labels.MustNewMatcher(labels.MatchNotEqual, replica.ShownLabel, "")
)

func now() int64 { return time.Now().UnixMilli() }

// post makes a request of the raw node, as a user would.
func post(t *testing.T, s *storetest.Store, path string, body []byte) (int, []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, storetest.URL+"/api/v1/"+path, bytes.NewReader(body))
	require.NoError(t, err)
	if body == nil {
		request.Method = http.MethodGet
	} else {
		request.Header.Set("Content-Type", "application/x-protobuf")
		request.Header.Set("Content-Encoding", "snappy")
	}
	response, err := s.Net.Client(wire.Identity{Role: wire.Admin, ID: "user"}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, answer
}

func get[Data any](t *testing.T, s *storetest.Store, path string, parameters url.Values) Data {
	t.Helper()
	status, body := post(t, s, path+"?"+parameters.Encode(), nil)
	require.Equal(t, http.StatusOK, status, string(body))
	var answer struct{ Data Data }
	require.NoError(t, json.Unmarshal(body, &answer))
	return answer.Data
}

func remoteRead(t *testing.T, s *storetest.Store, span pane.Span, matchers ...*labels.Matcher) []series.Series {
	t.Helper()
	message, err := (&prompb.ReadRequest{Queries: []*prompb.Query{remoteread.NewQuery(span.From, span.To, matchers)}}).Marshal()
	require.NoError(t, err)
	status, body := post(t, s, "read", snappy.Encode(nil, message))
	require.Equal(t, http.StatusOK, status, string(body))
	message, err = snappy.Decode(nil, body)
	require.NoError(t, err)
	var response prompb.ReadResponse
	require.NoError(t, response.Unmarshal(message))
	return drain(t, remote.FromQueryResult(false, response.Results[0]), span)
}

func selectShown(t *testing.T, from storage.Queryable, span pane.Span, matchers ...*labels.Matcher) []series.Series {
	t.Helper()
	q, err := replica.View(from).Querier(span.From, span.To)
	require.NoError(t, err)
	defer q.Close()
	return drain(t, q.Select(t.Context(), true, nil, matchers...), span)
}

// checkRoutes compares each way of reading a raw node with the twin.
func checkRoutes(t *testing.T, s *storetest.Store, w *twin, span pane.Span) {
	t.Helper()
	shown := w.shown(span)
	want := lines(shown)
	require.Equal(t, want, lines(selectShown(t, s.Admin(), span, recorded)), "a select")
	require.Equal(t, want, lines(selectShown(t, s.Admin(), span, recorded, eachReplica)), "a select of each replica")
	require.Empty(t, selectShown(t, s.Admin(), span, recorded, anyReplica), "a rule is no replica")
	require.Equal(t, want, lines(remoteRead(t, s, span, recorded)), "Remote Read")
	require.Equal(t, want, lines(remoteRead(t, s, span, recorded, eachReplica)), "Remote Read of each replica")

	for _, selector := range []string{`job:x{job="app"}`, `job:x{job="app",__replica__=""}`} {
		query := url.Values{"query": {fmt.Sprintf("sum_over_time(%s[%dms])", selector, span.To-span.From+1)}, "time": {seconds(span.To)}}
		answer := get[struct{ Result []struct{ Value [2]any } }](t, s, "query", query)
		var sum float64
		for _, sample := range slices.DeleteFunc(slices.Clone(shown[0].Samples), series.Sample.Stale) {
			sum += sample.F
		}
		require.Len(t, answer.Result, min(int(sum), 1), selector)
		if sum > 0 {
			require.Equal(t, fmt.Sprintf("%.0f", sum), answer.Result[0].Value[1], selector)
		}
	}
}

func seconds(t int64) string { return fmt.Sprintf("%d.%03d", t/1000, t%1000) }

func checkLookUps(t *testing.T, s *storetest.Store) {
	t.Helper()
	var want []map[string]string
	for _, name := range names {
		want = append(want, name.Map())
	}
	for _, selector := range []string{`{__name__=~"(job|host):.*"}`, `{__name__=~"(job|host):.*",__replica__=~".*"}`} {
		match := url.Values{"match[]": {selector}}
		require.ElementsMatch(t, want, get[[]map[string]string](t, s, "series", match), selector)
		require.Equal(t, []string{"__name__", "host", "job", "le"}, get[[]string](t, s, "labels", match), selector)
		require.Empty(t, get[[]string](t, s, "label/__replica__/values", match), selector)
	}
	require.NotContains(t, get[[]string](t, s, "labels", nil), replica.Label)
	require.Empty(t, get[[]string](t, s, "label/"+replica.Label+"/values", nil))
}

// Mends reach back five hours, so drafts of one time come to lie in the tail, in overlapping blocks and in merged ones.
func TestARawNodeShowsTheNewestDraftsThroughCutsMergesAndRestores(t *testing.T) {
	eachSeed(t, 2, func(t *testing.T, w *twin) {
		synctest.Test(t, func(t *testing.T) {
			s := storetest.Start(t, store.Config{Logs: 2})
			first, mostBlocks := now()-300*minute, 0
			merged := false
			for round := range 14 {
				s.Write(w.change(pane.Span{From: now() - 300*minute, To: now()}, 900)...)
				switch round {
				case 4:
					s.Down()
					s.Up()
				case 9:
					restore, backedUp := s.Backup(), w.clone()
					s.Write(w.change(pane.Span{From: now() - 300*minute, To: now()}, 900)...)
					restore()
					s.ClearGaps()
					w = backedUp
				}
				time.Sleep(50 * time.Minute)
				from := first + w.random.Int64N(now()-first)
				checkRoutes(t, s, w, pane.Span{From: from, To: from + w.random.Int64N(now()-from)})

				blocks := len(slices.DeleteFunc(s.Bucket.Keys(""), func(key string) bool { return !strings.HasSuffix(key, "/index") }))
				merged, mostBlocks = merged || blocks < mostBlocks, max(mostBlocks, blocks)
			}
			require.True(t, merged, "no blocks were merged")
			checkRoutes(t, s, w, pane.Span{From: first, To: now()})
			checkLookUps(t, s)
		})
	})
}

// A replica's sample was never a rule's, so no draft takes it back.
func TestDraftsBesideAPairsCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.Start(t, store.Config{})
		name, at := names[2], now()
		point := func(stored labels.Labels, samples ...series.Sample) series.Series {
			return series.Series{Labels: stored, Samples: samples}
		}
		ofPair := labels.NewBuilder(name).Set(replica.ShownLabel, "a").Labels()
		s.Write(
			point(name, series.Sample{T: at - 60*minute, F: 1}, series.Sample{T: at - 59*minute, F: 2}),
			point(replica.Scheme{Replica: []string{replica.ShownLabel}}.Stored(ofPair), series.Sample{T: at - minute, F: 3}),
			point(replica.Draft(name, replica.Undrafted, 1), replica.Withdrawn(at-59*minute), replica.Withdrawn(at-minute)),
			point(replica.Draft(name, "a1", 0), series.Sample{T: at - minute, F: 4}, series.Sample{T: at, F: 5}),
		)
		span := pane.Span{From: 0, To: at}
		require.Equal(t, lines([]series.Series{
			point(name, series.Sample{T: at - 60*minute, F: 1}, series.Sample{T: at - minute, F: 3}, series.Sample{T: at, F: 5}),
		}), lines(selectShown(t, s.Admin(), span, recorded)))
		require.Equal(t, lines([]series.Series{point(ofPair, series.Sample{T: at - minute, F: 3})}), lines(selectShown(t, s.Admin(), span, recorded, anyReplica)))
	})
}

func TestASenderCannotHideOrReplaceARecordedPoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.Start(t, store.Config{})
		at := now()
		s.Write(series.Series{Labels: replica.Draft(names[0], "a1", 0), Samples: []series.Sample{{T: at, F: 1}}})
		for _, rule := range []string{"a1", replica.Undrafted} {
			forged := series.Series{Labels: replica.Draft(names[0], rule, 1), Samples: []series.Sample{replica.Withdrawn(at)}}
			status, body := post(t, s, "write?direct=true", remotewrite.Encode([]series.Series{forged}))
			require.Equal(t, http.StatusBadRequest, status)
			require.Contains(t, string(body), "reserved")
		}

		// The reserved bits are an ordinary NaN to a sender, and a rule that copies them records an ordinary NaN.
		sent := replica.Withdrawn(at + 1)
		s.Write(
			series.Series{Labels: names[0], Samples: []series.Sample{sent}},
			series.Series{Labels: replica.Draft(names[0], "a1", 0), Samples: []series.Sample{{T: at + 2, F: replica.Recordable(sent.F)}}},
		)
		want := series.Series{Labels: names[0], Samples: []series.Sample{{T: at, F: 1}, {T: at + 1, F: math.NaN()}, {T: at + 2, F: math.NaN()}}}
		require.Equal(t, lines([]series.Series{want}), lines(remoteRead(t, s, pane.Span{From: at, To: at + 2}, recorded)))
	})
}

func TestTheDraftsOfAReadAreChargedToMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.Start(t, store.Config{})
		var all []series.Series
		for number := range 5000 {
			all = append(all, series.Series{Labels: replica.Draft(names[0], "a1", number), Samples: []series.Sample{{T: now()}}})
		}
		s.Write(all...)
		for _, matchers := range [][]*labels.Matcher{{recorded}, {recorded, eachReplica}} {
			ctx, cancel := context.WithCancelCause(t.Context())
			hold := memory.New(1<<30).Open(memory.Query, cancel)
			q, err := replica.View(s.Admin()).Querier(0, now())
			require.NoError(t, err)
			require.True(t, q.Select(memory.With(ctx, hold), false, nil, matchers...).Next())
			require.Greater(t, hold.Bytes(), int64(400*len(all)))
			require.NoError(t, q.Close())
			hold.Close()
		}
	})
}
