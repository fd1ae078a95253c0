package conformance

import (
	"context"
	"errors"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/execution/query/raw"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/test/support/querytest"
)

// fleet is agents that run the plan of a query, and an engine with no plan, without the network.
type fleet struct {
	t       *testing.T
	names   plan.SourceLabels
	agents  []agent
	sources int
	now     int64
	// written has the times of each write since the first, and failure, if set, is the result of every call.
	written []pane.Span
	failure error
	// restores counts the times that the store has lost writes.
	restores        uint64
	forgottenBefore int64
	// mostPanes, unless 0, is how many panes of a summary fit a call.
	mostPanes int
	// samples is what each call claims to have read.
	samples int64

	mu sync.Mutex
	// evaluated counts panes.
	evaluated int
}

func newFleet(t *testing.T, names plan.SourceLabels, series []series.Series, now int64) *fleet {
	f := &fleet{t: t, names: names, forgottenBefore: math.MinInt64, now: now}
	f.agents, f.sources = deal(t, names, series)
	return f
}

func (f *fleet) answerer(store storage.Queryable, limits query.Limits) *query.Answerer {
	e := query.New(f, store, limits, nil)
	e.Raw.Agents = f.fleet
	e.Raw.Routes = querytest.AgentsFirst
	return e
}

func (f *fleet) fleet(context.Context) (raw.Fleet, error) {
	return raw.Fleet{Asker: f, SourceLabels: f.names, ForgottenBefore: f.forgottenBefore, Agents: len(f.agents)}, nil
}

func (f *fleet) Active() *plan.Plan { return nil }
func (f *fleet) Now() time.Time     { return time.UnixMilli(f.now) }
func (f *fleet) Open(context.Context, *plan.Summary) (query.View, error) {
	return nil, errors.ErrUnsupported
}

func (f *fleet) Ask(_ context.Context, p *plan.Plan, wants []pull.Want, _ []plan.Source) ([]pull.Result, pull.Stats) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.failure != nil {
		return pull.Failed(wants, f.failure), pull.Stats{}
	}
	evaluator, err := evaluate.Prepare(p)
	require.NoError(f.t, err)
	results := make([]pull.Result, len(wants))
	for i, want := range wants {
		s, times := p.Summary(want.Key), want.Times(p)
		require.GreaterOrEqual(f.t, times[0]-s.Reach, f.forgottenBefore, "the agents were asked for what the store has forgotten")
		if f.mostPanes > 0 && len(times) > f.mostPanes {
			return pull.Failed(wants, wire.Errorf(wire.TooLarge, "ask for fewer")), pull.Stats{}
		}
		results[i].Blocks, f.evaluated = []*summary.Block{pullFrom(f.t, evaluator, f.agents, s, want)}, f.evaluated+len(times)
	}
	return results, pull.Stats{Agents: len(f.agents), Samples: f.samples, MostSamples: f.samples}
}

// Mark has a position that counts the writes and the restores.
func (f *fleet) Mark() pull.Mark {
	return pull.Mark{Through: storeapi.Positions{0: {RecordID: objectlog.RecordID{Seq: uint64(len(f.written)), Nonce: f.restores}}}}
}

func (f *fleet) ChangedSince(_ context.Context, mark pull.Mark) (pane.Changes, error) {
	if mark.Through[0].Nonce != f.restores {
		return nil, pull.ErrorOfVerdict(objectlog.Lacking)
	}
	return pane.OfAll(f.written[mark.Through[0].Seq:]...), nil
}
