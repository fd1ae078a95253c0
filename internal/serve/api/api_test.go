package api

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"testing"

	jsoniter "github.com/json-iterator/go"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/prometheus/prometheus/util/jsonutil"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

type reply struct {
	Status, ErrorType, Error string
	Data                     json.RawMessage
	Warnings, Infos          []string
	Terrace                  map[string]json.RawMessage
}

// call sends a request written as path?name=value&..., unescaped.
func call(t *testing.T, mux *http.ServeMux, method, request string) (int, reply) {
	path, pairs, _ := strings.Cut(request, "?")
	form := url.Values{}
	for pair := range strings.SplitSeq(pairs, "&") {
		name, value, _ := strings.Cut(pair, "=")
		form.Add(name, value)
	}
	r := httptest.NewRequestWithContext(t.Context(), method, "/api/v1/"+path+"?"+form.Encode(), nil)
	if method == http.MethodPost {
		r = httptest.NewRequestWithContext(t.Context(), method, "/api/v1/"+path, strings.NewReader(form.Encode()))
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	w := httptest.NewRecorder()
	mux.ServeHTTP(w, r)
	require.Equal(t, "application/json", w.Header().Get("Content-Type"), request)
	var out reply
	require.NoError(t, json.Unmarshal(w.Body.Bytes(), &out), w.Body.String())
	return w.Code, out
}

func newMux(t *testing.T) *http.ServeMux {
	store := promqltest.LoadedStorage(t, `
load 1m
  up{job="b"} 1 0.5 NaN
  up{job="a", "http.route"="/\"ü\"\n"} 1e-7 1e21 -Inf
  hist {{schema:0 count:3 sum:4.5 z_bucket:1 z_bucket_w:0.25 buckets:[2 0]}}
`)
	mux := http.NewServeMux()
	Register(mux, query.New(nil, store, query.Limits{}, nil), func(_ context.Context, metric string) (map[string][]metadata.Metadata, error) {
		all := map[string][]metadata.Metadata{"up": {{Type: "gauge", Help: "Is it?"}, {Type: "gauge"}}, "hist": {{Type: "histogram", Unit: "s"}}}
		if metric != "" {
			return map[string][]metadata.Metadata{metric: all[metric]}, nil
		}
		return all, nil
	})
	return mux
}

func TestAnswers(t *testing.T) {
	mux := newMux(t)
	const a = `{"__name__":"up","http.route":"/\"ü\"\n","job":"a"}`
	for request, want := range map[string]string{
		`query?query=1+1&time=4`:                                              `{"resultType":"scalar","result":[4,"2"]}`,
		`query?query="x"&time=-1.5`:                                           `{"resultType":"string","result":[-1.5,"x"]}`,
		`query?query=up{job="b"}&time=1970-01-01T00:01:00.05Z`:                `{"resultType":"vector","result":[{"metric":{"__name__":"up","job":"b"},"value":[60.050,"0.5"]}]}`,
		`query?query=up&time=150&lookback_delta=10s`:                          `{"resultType":"vector","result":[]}`,
		`query?query=hist&time=0`:                                             `{"resultType":"vector","result":[{"metric":{"__name__":"hist"},"histogram":[0,{"count":"3","sum":"4.5","buckets":[[3,"-0.25","0.25","1"],[0,"0.5","1","2"]]}]}]}`,
		`query_range?query=up&start=0&end=130&step=1m&limit=1`:                `{"resultType":"matrix","result":[{"metric":` + a + `,"values":[[0,"1e-07"],[60,"1e+21"],[120,"-Inf"]]}]}`,
		`query_range?query=time()&start=0&end=1&step=0.5&max_lag=0`:           `{"resultType":"matrix","result":[{"metric":{},"values":[[0,"0"],[0.500,"0.5"],[1,"1"]]}]}`,
		`query?query=quantile_over_time_by(1, up{job="b"}[2m])&time=60`:       `{"resultType":"vector","result":[{"metric":{},"value":[60,"1"]}]}`,
		`series?match[]=up&match[]={job="a"}`:                                 `[` + a + `,{"__name__":"up","job":"b"}]`,
		`series?match[]=nothing`:                                              `[]`,
		`labels`:                                                              `["__name__","http.route","job"]`,
		`labels?match[]=hist&match[]={job="b"}`:                               `["__name__","job"]`,
		`label/job/values?limit=1`:                                            `["a"]`,
		`label/job/values?start=1000&end=292277025-08-18T07:12:54.999999999Z`: `[]`,
		`label/http.route/values`:                                             `["/\"ü\"\n"]`,
		`label/U__http_2e_route/values`:                                       `["/\"ü\"\n"]`,
		`metadata?metric=up&limit_per_metric=1`:                               `{"up":[{"help":"Is it?","type":"gauge","unit":""}]}`,
		`metadata?limit=1`:                                                    `{"hist":[{"help":"","type":"histogram","unit":"s"}]}`,
		`format_query?query=sum(up)by(job)`:                                   `"sum by (job) (up)"`,
		`rules`:                                                               `{"groups":[]}`,
		`query_exemplars?query=up`:                                            `[]`,
	} {
		for _, method := range []string{http.MethodGet, http.MethodPost} {
			status, got := call(t, mux, method, request)
			require.Equal(t, http.StatusOK, status, "%s: %s", request, got.Error)
			require.Equal(t, "success", got.Status)
			require.Equal(t, want, string(got.Data), request)
			require.Equal(t, `"raw"`, string(got.Terrace["source"]))
			require.Equal(t, `"store"`, string(got.Terrace["via"]))
			require.NotContains(t, got.Terrace, "generation")
			cut := strings.HasSuffix(request, "limit=1") && !strings.HasPrefix(request, "metadata")
			require.Equal(t, cut, len(got.Warnings) > 0, request)
		}
	}
	_, got := call(t, mux, http.MethodGet, `query_range?query=rate(up[5m])&start=0&end=130&step=60`)
	require.Equal(t, "120", string(got.Terrace["evaluated_at"]))
	require.Len(t, got.Infos, 1)
	require.Contains(t, got.Infos[0], `"up" (1:6)`)
	_, got = call(t, mux, http.MethodGet, `status/buildinfo`)
	require.Contains(t, string(got.Data), `"version":"3.`)
}

func TestRefusals(t *testing.T) {
	mux := newMux(t)
	for request, want := range map[string]string{
		`query?query=sum(`:                               `400 bad_data invalid parameter "query": 1:5: parse error`,
		`query?query=up&time=noon`:                       `400 bad_data invalid parameter "time"`,
		`query?query=up&time=NaN`:                        `400 bad_data invalid parameter "time"`,
		`query?query=up&time=1799145600000`:              `400 bad_data invalid parameter "time"`,
		`query?query=up&limit=-1`:                        `400 bad_data invalid parameter "limit"`,
		`query?query=up&max_lag=-1`:                      `400 bad_data invalid parameter "max_lag"`,
		`query?query=up&source=mixed`:                    `400 bad_data invalid parameter "source"`,
		`query?query=rate(up[1m - 2m])`:                  `400 bad_data invalid parameter "query"`,
		`query?query=up&source=summary`:                  `503 unavailable summaries cannot serve`,
		`query?query=up&timeout=0.000000001`:             `503 timeout`,
		`query?query=up + on () up&time=0`:               `422 execution found duplicate series`,
		`query_range?query=up&start=1&end=0&step=1`:      `400 bad_data invalid parameter "end"`,
		`query_range?query=up&start=0&end=1`:             `400 bad_data invalid parameter "step"`,
		`query_range?query=up&start=0&end=1&step=0`:      `400 bad_data invalid parameter "step": zero or negative`,
		`query_range?query=up&start=0&end=1&step=0.0005`: `400 bad_data invalid parameter "step"`,
		`query_range?query=up&start=0&end=11001&step=1`:  `400 bad_data exceeded maximum resolution`,
		`query_range?query=up[1m]&start=0&end=1&step=1`:  `400 bad_data invalid parameter "query": invalid expression type`,
		`series`:                     `400 bad_data no match[]`,
		`series?match[]={job=~".*"}`: `400 bad_data invalid parameter "match[]"`,
		`labels?match[]={job=~"("}`:  `400 bad_data invalid parameter "match[]"`,
		`labels?match[]={` + strings.Repeat(`a=~"b",`, 2600) + `}`:                          `400 bad_data invalid parameter "match[]": the query has more than 10000 tokens`,
		`format_query?query=` + strings.Repeat("(", 4900) + "1" + strings.Repeat(")", 4900): `400 bad_data invalid parameter "query": the query is nested`,
		`label/%ff/values`: `400 bad_data invalid label name`,
		`query?query=` + strings.Repeat("1", maxBody+1): `400 bad_data error parsing form`,
	} {
		status, got := call(t, mux, http.MethodPost, request)
		require.Equal(t, "error", got.Status, request)
		require.Contains(t, strconv.Itoa(status)+" "+got.ErrorType+" "+got.Error, want)
	}
}

func TestASelectorInAMultipartBodyIsRefused(t *testing.T) {
	const body = "--b\r\nContent-Disposition: form-data; name=\"match[]\"\r\n\r\nup\r\n--b--\r\n"
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/api/v1/series?match[]=other", strings.NewReader(body))
	request.Header.Set("Content-Type", "multipart/form-data; boundary=b")
	response := httptest.NewRecorder()
	newMux(t).ServeHTTP(response, request)
	require.Equal(t, http.StatusBadRequest, response.Code)
	require.Contains(t, response.Body.String(), "multipart body")
}

func TestRawStoreDown(t *testing.T) {
	down, mux := errors.New("connection refused"), http.NewServeMux()
	store := storage.QueryableFunc(func(_, _ int64) (storage.Querier, error) { return nil, down })
	Register(mux, query.New(nil, store, query.Limits{}, nil), func(context.Context, string) (map[string][]metadata.Metadata, error) { return nil, down })
	for _, request := range []string{`query?query=up or vector(0)`, `series?match[]=up`, `labels`, `label/job/values`, `metadata`} {
		status, got := call(t, mux, http.MethodGet, request)
		require.Equal(t, http.StatusServiceUnavailable, status, request)
		require.Equal(t, "unavailable", got.ErrorType)
		require.Contains(t, got.Error, down.Error())
	}
	status, _ := call(t, mux, http.MethodGet, `query?query=1+1`)
	require.Equal(t, http.StatusOK, status)
}

func TestPromises(t *testing.T) {
	w := httptest.NewRecorder()
	respond(w, &query.Answer{
		Origin: query.FromBoth, Generation: 7, RelativeError: 0.0054, EvaluatedAt: 1799145600_000, AsOf: 1799145611_200, SourcesBehind: 3, SourcesSilent: 2, Reason: `a "gap"`,
	}, "", func(out *encoder) { out.raw(`1`) })
	var got reply
	require.NoError(t, json.Unmarshal(w.Body.Bytes(), &got))
	promises, err := json.Marshal(got.Terrace)
	require.NoError(t, err)
	require.JSONEq(t, `{"source":"mixed","generation":7,"via":"store","error":{"relative":0.0054,"absolute":0},
		"evaluated_at":1799145600,"as_of":1799145611.2,"sources_behind":3,"sources_silent":2,"reason":"a \"gap\""}`, string(promises))
	require.Empty(t, got.Warnings)
	require.Len(t, got.Infos, 2)
	require.Contains(t, got.Infos[0], "0.54%")
	require.Contains(t, got.Infos[1], "behind: 3")
	require.Equal(t, "no-store", w.Header().Get("Cache-Control"))
}

func TestAResponseWarnsOfASilentRegion(t *testing.T) {
	w := httptest.NewRecorder()
	outage := census.Outage{Region: "west", Sources: 12, Of: 15}
	respond(w, &query.Answer{Origin: query.FromRaw, SourcesSilent: 12, Outages: []census.Outage{outage}}, "", func(out *encoder) { out.raw(`1`) })
	var got reply
	require.NoError(t, json.Unmarshal(w.Body.Bytes(), &got))
	require.Len(t, got.Warnings, 1)
	require.Contains(t, got.Warnings[0], `12 of 15 sources in region "west"`)
	require.Equal(t, "no-store", w.Header().Get("Cache-Control"))
}

// gappedStore has no series, and warns of gaps as the raw store's client does.
type gappedStore struct {
	storage.Querier
	storage.SeriesSet
	warnings annotations.Annotations
}

func (s gappedStore) Warnings() annotations.Annotations { return s.warnings }

func (s gappedStore) Select(context.Context, bool, *storage.SelectHints, ...*labels.Matcher) storage.SeriesSet {
	return s
}

func (s gappedStore) LabelNames(context.Context, *storage.LabelHints, ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return nil, s.warnings, nil
}

func TestAResponseWarnsOfEveryGap(t *testing.T) {
	store := gappedStore{Querier: storage.NoopQuerier(), SeriesSet: storage.EmptySeriesSet()}
	for log := range 20 {
		store.warnings.Add(header.GapWarning{Gap: objectlog.Gap{Log: log, Mended: true}})
	}
	queries, mux := query.New(nil, &storage.MockQueryable{MockQuerier: store}, query.Limits{}, nil), http.NewServeMux()
	Register(mux, queries, nil)
	for _, request := range []string{`query?query=sum_over_time(m[2h])&time=7200`, `query_range?query=m&start=0&end=7200&step=60`, `series?match[]=m`, `labels`} {
		_, got := call(t, mux, http.MethodGet, request)
		require.Len(t, got.Warnings, 20, request)
	}
}

func encoded(write func(*encoder)) string {
	w := httptest.NewRecorder()
	out := newEncoder(w, http.StatusOK)
	write(out)
	out.close()
	return w.Body.String()
}

func TestNumbersAreWrittenAsPrometheusWritesThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	stream := jsoniter.NewStream(jsoniter.ConfigDefault, nil, 64)
	for i := range 100_000 {
		candidates := []float64{
			math.Float64frombits(random.Uint64()), random.NormFloat64() * math.Pow10(random.IntN(32)-9), float64(random.Int64() >> random.IntN(64)),
			float64(random.IntN(100_000)) / 1000, math.Copysign(0, -1), math.Inf(+1), math.NaN(), -1 << 63, 1 << 53,
		}
		p := promql.FPoint{T: random.Int64N(4e12) - 1e12, F: candidates[i%len(candidates)]}
		stream.Reset(nil)
		jsonutil.MarshalTimestamp(p.T, stream)
		stream.WriteMore()
		jsonutil.MarshalFloat(p.F, stream)
		out := encoder{}
		out.floatPoint(p)
		require.Equal(t, "["+string(stream.Buffer())+"]", string(out.buf))
	}
	for i := range int64(5) {
		h := tsdbutil.GenerateTestFloatHistogram(i)
		stream.Reset(nil)
		jsonutil.MarshalHistogram(h, stream)
		require.Equal(t, "[0,"+string(stream.Buffer())+"]", encoded(func(out *encoder) { out.histogramPoint(promql.HPoint{H: h}) }))
	}
}

func TestColumnsAreWrittenLikeAnyResult(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, steps := range []int{1, 3, 500} {
		c := &eval.Columns{Table: &table.Table{}, Instant: steps == 1}
		for row := range 100 {
			c.Table.Series, c.Rows = append(c.Table.Series, labels.FromStrings("row", strconv.Itoa(row))), append(c.Rows, int32(99-row))
		}
		for i := range steps {
			column := make([]float64, 100)
			for row := range column {
				column[row] = []float64{random.Float64(), 1, math.NaN(), table.Absent()}[random.IntN(4)]
				if i == steps/2 {
					column[row] = 1
				}
			}
			if i != steps/2 {
				column = column[:random.IntN(101)]
			}
			c.Table.Times, c.Table.Values = append(c.Table.Times, 1799145600_000+int64(i)*1500), append(c.Table.Values, column)
		}
		text := func(v parser.Value) string { return encoded(func(out *encoder) { out.result(v) }) }
		require.Equal(t, text(query.Plain(c)), text(c))
		require.True(t, json.Valid([]byte(text(c))))
	}
}
