package ruler

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/notifier"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

var discard = slog.New(slog.DiscardHandler)

// world is a store, a healthy fleet and an Alertmanager.
type world struct {
	*memstore.Store
	Fleet
	mu sync.Mutex
	// last has the last notice of each alert, by its labels.
	last     map[string]*notifier.Alert
	writes   int
	writeErr error
}

func newWorld() *world { return &world{Store: memstore.New(), last: map[string]*notifier.Alert{}} }

func (*world) Check(context.Context) error                     { return nil }
func (*world) Shortfalls() ([]census.Shortfall, time.Duration) { return nil, 0 }
func (*world) Alertmanagers() []*url.URL                       { return nil }
func (*world) DroppedAlertmanagers() []*url.URL                { return nil }

func (w *world) Send(alerts ...*notifier.Alert) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, alert := range alerts {
		w.last[alert.Labels.String()] = alert
	}
}

func (w *world) Write(ctx context.Context, all []series.Series) ([]series.Refusal, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writes++
	if w.writeErr != nil {
		return nil, w.writeErr
	}
	return w.Store.Write(ctx, all)
}

func (w *world) put(set labels.Labels, at int64, v float64) {
	_, _ = w.Store.Write(context.Background(), []series.Series{{Labels: set, Samples: []series.Sample{{T: at, F: v}}}})
}

// firing returns the annotations of the alerts that are not resolved at some time.
func (w *world) firing(at time.Time) map[string]string {
	w.mu.Lock()
	defer w.mu.Unlock()
	firing := map[string]string{}
	for name, alert := range w.last {
		if !alert.ResolvedAt(at) {
			firing[name] = alert.Annotations.String()
		}
	}
	return firing
}

// samples returns all that is stored, as text.
func (w *world) samples(t *testing.T) map[string]string {
	querier, err := w.Querier(0, math.MaxInt64)
	require.NoError(t, err)
	all := map[string]string{}
	for set := querier.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, "")); set.Next(); {
		name := labels.NewBuilder(set.At().Labels()).Del(ruleLabel).Labels().String()
		for samples := set.At().Iterator(nil); samples.Next() != chunkenc.ValNone; {
			all[name] += fmt.Sprintln(samples.At())
		}
	}
	return all
}

func (w *world) newRuler(now func() time.Time) *Ruler {
	return New(Env{
		ID: "engine", Query: query.New(nil, w, query.Limits{}, nil).Query, Store: w, Fleet: w, Now: now, SealDelay: 5 * time.Second, Log: discard,
		Peers: func() []wire.Peer { return nil }, Server: wire.HTTPServer{Mux: http.NewServeMux()}, Ready: func() bool { return true },
	}, Settings{Interval: 15 * time.Second}, w)
}

// appender lets Prometheus's own group write to a world.
type appender struct {
	storage.AppenderV2
	*world
}

type appendable struct{ *world }

func (a appendable) AppenderV2(context.Context) storage.AppenderV2 { return appender{world: a.world} }

func (appender) Commit() error { return nil }

func (a appender) Append(_ storage.SeriesRef, set labels.Labels, _, at int64, v float64, _ *histogram.Histogram, _ *histogram.FloatHistogram, _ storage.AOptions) (storage.SeriesRef, error) {
	a.put(set, at, v)
	return 0, nil
}

// textLoader takes a file's name for its text.
type textLoader struct{}

func (textLoader) Load(text string, _ bool, scheme model.ValidationScheme) (*rulefmt.RuleGroups, []error) {
	return rulefmt.Parse([]byte(text), false, scheme, dialect.Parser(), discard)
}

func (textLoader) Parse(text string) (parser.Expr, error) { return dialect.Parse(text) }

// In the seeds with takeovers, each evaluation may be by an engine that has only the store to go by.
func TestAGroupDoesWhatPrometheusDoes(t *testing.T) {
	const movable = `
groups:
  - name: g
    labels: {team: a}
    rules:
      - {record: high, expr: x > 2, labels: {team: b}}
      - {record: "all:high", expr: sum(high)}
      - {record: one, expr: "1"}
      - {alert: High, expr: high, for: 30s, labels: {host: "{{ $labels.host }}:80"}, annotations: {text: "{{ $labels.host }} has {{ $value }}"}}
      - {alert: Twin, expr: 'x{host="0"} > 1', for: 45s}
      - {alert: Twin, expr: 'x{host="1"} > 1'}
      - {alert: Lasting, expr: 'ALERTS_FOR_STATE{alertname="Twin"}', for: 30s}
      - {alert: Many, expr: 'count(ALERTS{alertname="High"}) > 1', annotations: {text: '{{ query "sum(x)" | first | value }}'}}
`
	for seed := range uint64(20) {
		random, text, takeovers := rand.New(rand.NewPCG(seed, 0)), movable, seed%2 == 0
		if !takeovers {
			text += "      - {alert: Kept, expr: x > 6, keep_firing_for: 40s}"
		}
		ours, theirs := newWorld(), newWorld()
		loaded, errs := rules.NewManager(&rules.ManagerOptions{
			QueryFunc: rules.EngineQueryFunc(dialect.NewEngine(promql.EngineOpts{}), theirs), NotifyFunc: rules.SendAlerts(theirs, ""),
			AppendableV2: appendable{theirs}, GroupLoader: textLoader{}, NameValidationScheme: model.UTF8Validation,
		}).LoadGroups(15*time.Second, labels.EmptyLabels(), "", nil, false, text)
		require.Empty(t, errs)
		reference := loaded[rules.GroupKey(text, "g")]
		for _, r := range reference.AlertingRules() {
			r.SetRestored(true)
		}

		at := time.Unix(1_500_000_000, 0)
		var g *group
		for range 40 {
			at = at.Add(15 * time.Second)
			for host := range 3 {
				v := float64(random.IntN(10))
				if v == 0 {
					v = math.Float64frombits(value.StaleNaN)
				}
				for _, w := range []*world{ours, theirs} {
					w.put(labels.FromStrings("__name__", "x", "host", fmt.Sprint(host)), at.UnixMilli(), v)
				}
			}
			if g == nil || takeovers && random.IntN(3) == 0 {
				r := ours.newRuler(func() time.Time { return at })
				r.Install("default", []plan.RuleGroup{{Text: text}})
				g = r.adopt(t.Context(), r.definitions()[0])
			}
			g.evaluate(t.Context(), at, missing{})
			g.resend(t.Context(), false)
			reference.Eval(t.Context(), at)
			require.Equal(t, theirs.firing(at), ours.firing(at), "seed %d", seed)
		}
		require.NotEmpty(t, ours.last)
		require.Equal(t, theirs.samples(t), ours.samples(t), "seed %d", seed)
	}
}

// running runs a ruler on a fake clock. Each call of install replaces its one group's rules, and lets a minute pass.
func running(t *testing.T, script func(t *testing.T, w *world, r *Ruler, install func(rules ...string))) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		r := w.newRuler(time.Now)
		go r.Run(t.Context())
		script(t, w, r, func(rules ...string) {
			groups := []plan.RuleGroup{{Text: "groups: [{name: g, rules: [" + strings.Join(rules, ",") + "]}]"}}
			r.Install("default", groups[:min(1, len(rules))])
			time.Sleep(time.Minute)
			synctest.Wait()
		})
	})
}

func TestAnEditKeepsTheStateOfItsRulesAndEndsTheRest(t *testing.T) {
	running(t, func(t *testing.T, w *world, _ *Ruler, install func(...string)) {
		install(`{alert: Kept, expr: vector(1), for: 80s}`, `{alert: Gone, expr: vector(1)}`, `{record: gone, expr: "1"}`)
		require.Equal(t, map[string]string{`{alertname="Gone"}`: "{}"}, w.firing(time.Now()))
		install(`{alert: Kept, expr: vector(2), for: 80s}`)
		require.Equal(t, map[string]string{`{alertname="Kept"}`: "{}"}, w.firing(time.Now()))
		require.Regexp(t, "NaN\n$", w.samples(t)[`{__name__="gone"}`])
		install()
		require.Empty(t, w.firing(time.Now()))
		for name, samples := range w.samples(t) {
			require.Regexp(t, "NaN\n$", samples, name)
		}
	})
}

func TestAnAlertOnTheStatesOfLikeRulesIsOne(t *testing.T) {
	running(t, func(t *testing.T, w *world, _ *Ruler, install func(...string)) {
		install(`{alert: A, expr: vector(1)}`, `{alert: A, expr: vector(2)}`, `{alert: B, expr: 'ALERTS_FOR_STATE{alertname="A"}'}`)
		require.Equal(t, map[string]string{`{alertname="A"}`: "{}", `{alertname="B"}`: "{}"}, w.firing(time.Now()))
	})
}

func TestARecordingRuleThatMovesLeavesNoHole(t *testing.T) {
	running(t, func(t *testing.T, w *world, r *Ruler, install func(...string)) {
		for _, host := range []string{"kept", "gone"} {
			w.put(labels.FromStrings("__name__", "x", "host", host), time.Now().UnixMilli(), 1)
		}
		install(`{record: copy, expr: x}`)
		r.Install("default", []plan.RuleGroup{{Text: `groups: [{name: renamed, rules: [{record: copy, expr: 'x{host="kept"}'}]}]`}})
		time.Sleep(time.Minute)
		require.NotContains(t, w.samples(t)[`{__name__="copy", host="kept"}`], "NaN")
		require.Regexp(t, "NaN\n$", w.samples(t)[`{__name__="copy", host="gone"}`])
	})
}

// An engine that takes a group over evaluates its last time again.
func TestAnAlertThatALateSampleEndsAtATakeoverLeavesNoSeries(t *testing.T) {
	w, x, at := newWorld(), labels.FromStrings("__name__", "x"), time.Unix(1_500_000_000, 0)
	takeOver := func() *group {
		r := w.newRuler(func() time.Time { return at })
		r.Install("default", []plan.RuleGroup{{Text: `groups: [{name: g, rules: [{alert: A, expr: x > 0}]}]`}})
		return r.adopt(t.Context(), r.definitions()[0])
	}
	w.put(x, at.UnixMilli()-2000, 1)
	takeOver().evaluate(t.Context(), at, missing{})
	w.put(x, at.UnixMilli()-1000, 0)
	g := takeOver()
	g.evaluate(t.Context(), at, missing{})
	at = at.Add(15 * time.Second)
	g.evaluate(t.Context(), at, missing{})
	require.Empty(t, w.firing(at))
	require.Regexp(t, "NaN\n$", w.samples(t)[`{__name__="ALERTS", alertname="A", alertstate="firing"}`])
	require.Regexp(t, "NaN\n$", w.samples(t)[`{__name__="ALERTS_FOR_STATE", alertname="A"}`])
}

func TestARuleThatIsRemovedWhileItsEngineIsAwayIsResolved(t *testing.T) {
	xfail.Always(t, "only the engine that runs a rule resolves its alerts when it is removed")
	running(t, func(t *testing.T, w *world, _ *Ruler, install func(...string)) {
		away := w.newRuler(time.Now)
		away.Install("default", []plan.RuleGroup{{Text: `groups: [{name: g, rules: [{alert: Old, expr: vector(1)}]}]`}})
		away.adopt(t.Context(), away.definitions()[0]).evaluate(t.Context(), time.Now(), missing{})
		install(`{alert: New, expr: vector(1)}`)
		require.Equal(t, map[string]string{`{alertname="New"}`: "{}"}, w.firing(time.Now()))
	})
}

func TestAFailingRuleKeepsItsAlertsAndIsReported(t *testing.T) {
	running(t, func(t *testing.T, w *world, r *Ruler, install func(...string)) {
		install(`{alert: A, expr: vector(1)}`)
		install(`{alert: A, expr: 'label_replace(vector(1), "a", "", "b", "(")'}`)
		time.Sleep(10 * time.Minute)
		firing := w.firing(time.Now())
		require.Contains(t, firing, `{alertname="A"}`)
		require.Contains(t, firing[`{alertname="TerraceRulesFailing", severity="warning"}`], "invalid regular expression")
		require.Equal(t, rules.HealthBad, r.Groups(t.Context())[0].Rules[0].Health)
	})
}

func TestAlertsFireWhileTheStoreIsFull(t *testing.T) {
	running(t, func(t *testing.T, w *world, r *Ruler, install func(...string)) {
		w.mu.Lock()
		w.writeErr = errors.New("the disk is full")
		w.mu.Unlock()
		install(`{record: one, expr: "1"}`, `{alert: Misled, expr: absent(one)}`, `{alert: A, expr: vector(1), for: 30s}`)
		require.Equal(t, map[string]string{`{alertname="A"}`: "{}"}, w.firing(time.Now()))
		require.Contains(t, r.Groups(t.Context())[0].Rules[0].LastError, "the disk is full")
	})
}

func TestRulesShareAWriteUnlessOneReadsAnother(t *testing.T) {
	w := newWorld()
	r := w.newRuler(time.Now)
	r.Install("default", []plan.RuleGroup{{Text: `groups: [{name: g, rules: [{record: a, expr: "1"}, {record: b, expr: "1"}, {record: c, expr: a}]}]`}})
	r.adopt(t.Context(), r.definitions()[0]).evaluate(t.Context(), time.Now(), missing{})
	require.Len(t, w.samples(t), 3)
	require.Equal(t, 2, w.writes)
}

func TestBadSettingsAreRefused(t *testing.T) {
	file := filepath.Join(t.TempDir(), "alerting.yaml")
	require.NoError(t, os.WriteFile(file, []byte("alerting: {alertmanager: []}"), 0o600))
	require.ErrorContains(t, Config{AlertingConfig: file}.Check(), "field alertmanager not found")
	require.ErrorContains(t, Config{Alertmanager: []string{"localhost:9093"}}.Check(), "must be a URL")
	err := Config{Alertmanager: []string{"http://me:secret@localhost:9093"}}.Check()
	require.ErrorContains(t, err, "no user or password")
	require.NotContains(t, err.Error(), "secret")
}
