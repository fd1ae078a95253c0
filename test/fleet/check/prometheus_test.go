package check

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	remoteapi "github.com/prometheus/client_golang/exp/api/remote"
	"github.com/prometheus/common/promslog"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/storage/remote"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

// The fixture's data ends at end, three minutes into an incident.
var (
	end    = time.Unix(1_700_001_000+180, 0)
	engine = dialect.NewPlainEngine(promql.EngineOpts{})
)

// prometheus is Prometheus's own receiver, TSDB and engine, fed by a small fleet over HTTP.
type prometheus struct {
	db     *tsdb.DB
	url    string
	writer *fleet.Writer
}

func emptyPrometheus(t *testing.T) *prometheus {
	options := tsdb.DefaultOptions()
	options.WALSegmentSize = -1
	db, err := tsdb.Open(t.TempDir(), nil, nil, options, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })

	mux := http.NewServeMux()
	versions := remoteapi.MessageTypes{remoteapi.WriteV1MessageType, remoteapi.WriteV2MessageType}
	mux.Handle("/write", remote.NewWriteHandler(promslog.NewNopLogger(), nil, db, versions, false, false))
	mux.HandleFunc("/api/v1/query", func(w http.ResponseWriter, r *http.Request) {
		seconds, _ := strconv.ParseFloat(r.FormValue("time"), 64)
		_, _ = w.Write(evaluate(t, db, load.Instant(r.FormValue("query"), time.UnixMilli(milliseconds(seconds)))))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return &prometheus{db: db, url: server.URL}
}

func newPrometheus(t *testing.T, until time.Time) *prometheus {
	p := emptyPrometheus(t)
	var err error
	p.writer, err = fleet.NewWriter(fleet.WriterConfig{
		Model: fleet.Model{Seed: 7, Series: 200, Services: 12, Late: 0.1}, To: 12,
		URLs: []string{p.url + "/write"}, Protocol: fleet.Mixed, Start: end.Add(-25 * time.Minute),
	})
	require.NoError(t, err)
	require.NoError(t, p.writer.Load(t.Context(), until))
	return p
}

// evaluate returns the body that Prometheus would answer with.
func evaluate(t *testing.T, data storage.Queryable, r load.Request) []byte {
	var (
		query promql.Query
		err   error
	)
	if r.Step == 0 {
		query, err = engine.NewInstantQuery(t.Context(), data, nil, r.Expr, time.UnixMilli(r.End))
	} else {
		query, err = engine.NewRangeQuery(t.Context(), data, nil, r.Expr, time.UnixMilli(r.Start), time.UnixMilli(r.End), time.Duration(r.Step)*time.Millisecond)
	}
	require.NoError(t, err)
	defer query.Close()
	result := query.Exec(t.Context())
	require.NoError(t, result.Err)
	body, err := json.Marshal(map[string]any{"status": "success", "data": map[string]any{"resultType": result.Value.Type(), "result": result.Value}})
	require.NoError(t, err)
	return body
}

// acknowledged returns the samples that were acknowledged before a time in Unix microseconds.
func acknowledged(record *fleet.Record, before int64) source {
	return wholeFleet(record, func(r *fleet.HostRecord) int64 { return r.AckedBefore(before) })
}

// exchange is an answer that a test may change before it is checked.
type exchange struct {
	load.Answer
	Response
}

// ask returns the exact answer on data, labelled as a current answer from summaries.
func ask(t *testing.T, data storage.Queryable, r load.Request) *exchange {
	x := &exchange{Answer: load.Answer{Request: r, Status: http.StatusOK}}
	require.NoError(t, json.Unmarshal(evaluate(t, data, r), &x.Response))
	x.Terrace = &Terrace{Source: "summary", Generation: new(uint64(1)), EvaluatedAt: new(float64(r.End) / 1000)}
	x.at(time.Now().Add(2 * time.Millisecond))
	return x
}

func (x *exchange) at(now time.Time) {
	x.Intended, x.Sent, x.Ended = now.UnixMicro(), now.UnixMicro(), now.UnixMicro()+1
	x.Terrace.AsOf = new(float64(now.UnixMicro()) / 1e6)
}

func logAll(t *testing.T, exchanges ...*exchange) *load.Log {
	log, err := load.CreateLog(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	for _, x := range exchanges {
		body, err := json.Marshal(x.Response)
		require.NoError(t, err)
		require.NoError(t, log.Add(x.Answer, body))
	}
	return log
}

func checkAll(t *testing.T, record *fleet.Record, o Options, exchanges ...*exchange) *Report {
	report, err := Check(t.Context(), record, []*load.Log{logAll(t, exchanges...)}, o)
	require.NoError(t, err)
	return report
}

// dashboard returns one request for each panel.
func dashboard(length time.Duration) (requests []load.Request) {
	for _, p := range fleet.Dashboard() {
		window := time.Minute
		if len(p.Windows) > 0 {
			window = p.Windows[0]
		}
		expr := p.Query(window, map[string]string{"service": fleet.ServiceName(0), "region": fleet.Regions[0]}[p.Filter])
		r := load.Range(expr, end, length, 20*time.Second)
		if p.Instant {
			r = load.Instant(expr, end)
		}
		r.Panel, r.Total = p.Name, p.Total
		requests = append(requests, r)
	}
	return requests
}
