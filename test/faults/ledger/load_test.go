//go:build linux

package ledger

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// load is writers and readers that check each reply.
type load struct {
	*ledger
	cluster *cluster
	// newest is the latest time of any sample.
	newest int64

	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
	streams uint64
	// successors has the position that a receipt put after each link.
	successors sync.Map
}

// link is a record of a source.
type link struct {
	source   plan.Source
	position objectlog.Position
}

func startLoad(l *ledger, c *cluster) *load {
	w := &load{ledger: l, cluster: c, newest: time.Now().Add(5 * time.Minute).UnixMilli()}
	w.ctx, w.stop = context.WithCancel(l.t.Context())
	l.t.Cleanup(w.workers.Wait)
	for i := range 4 {
		a := &agent{load: w, client: c.client(), writer: header.Writer{ID: fmt.Sprint("agent-", i), Address: c.nodes[0].url()}, newest: storeapi.Positions{}}
		w.repeat(20*time.Millisecond, w.sender(a.write))
		w.repeat(20*time.Millisecond, w.sender(w.writeDirectly))
	}
	client := c.client()
	for range 2 {
		w.repeat(300*time.Millisecond, func(ctx context.Context, r *rand.Rand) {
			to := w.newest - 15_000*r.Int64N(pick[int64](r, 100, 10_000))
			q := question{untidyMatchers(r), to - 15_000*r.Int64N(1000) - r.Int64N(2), to, time.Now()}
			_ = l.readEveryWay(ctx, client, pick(r, c.nodes...).url(), q)
		})
	}
	w.repeat(300*time.Millisecond, w.compareTwins)
	return w
}

// repeat runs a step until the load stops. Now and then the step gives up early, as an impatient client does.
func (w *load) repeat(pause time.Duration, step func(context.Context, *rand.Rand)) {
	w.streams++
	r := rand.New(rand.NewPCG(*seed, w.streams))
	w.workers.Go(func() {
		for ; w.ctx.Err() == nil; time.Sleep(pause) {
			patience := 2 * time.Minute
			if r.IntN(10) == 0 {
				patience = time.Duration(r.IntN(150)) * time.Millisecond
			}
			ctx, cancel := context.WithTimeout(w.ctx, patience)
			step(ctx, r)
			cancel()
		}
	})
}

// sender returns a step that makes a new write, or repeats an earlier one.
func (w *load) sender(deliver func(context.Context, *rand.Rand, []series.Series) error) func(context.Context, *rand.Rand) {
	var earlier [][]series.Series
	return func(ctx context.Context, r *rand.Rand) {
		var write []series.Series
		for _, i := range r.Perm(len(targets))[:pick(r, 1, 1, 1, 3)] {
			write = slices.Concat(write, untidySeries(r, targets[i], w.newest), twins(r, targets[i], w.newest))
		}
		earlier = append(earlier, write)
		if r.IntN(4) == 0 {
			write = pick(r, earlier...)
		}
		w.send(write)
		err := deliver(ctx, r, write)
		if err != nil {
			w.count("writes that failed")
		} else {
			w.count("writes answered")
		}
	}
}

func (w *load) writeDirectly(ctx context.Context, r *rand.Rand, write []series.Series) error {
	// Only agents and imports name replicas.
	write = slices.DeleteFunc(slices.Clone(write), func(s series.Series) bool { return s.Labels.Has("__terrace_replica") })
	err := writeDirectly(ctx, pick(r, w.cluster.nodes...).url(), write)
	told := accepted
	if errors.Is(err, errBadRequest) {
		assert.True(w.t, strings.Contains(err.Error(), series.Conflict), "%.500v", err)
		told, err = acceptedUnlessContested, nil
	}
	if err == nil {
		w.answered(write, func(int, int64) outcome { return told })
	}
	return err
}

// agent writes by the store's own calls.
type agent struct {
	*load
	client *storeapi.Client
	writer header.Writer
	newest storeapi.Positions
	past   []receipted
}

type receipted struct {
	header.Receipt
	write []series.Series
}

func (a *agent) write(ctx context.Context, r *rand.Rand, write []series.Series) error {
	reply, err := a.client.Append(ctx, storeapi.Write{Writer: a.writer, Series: write, Newest: a.newest, Mending: r.IntN(20) == 0})
	if err != nil {
		return err
	}
	assert.Empty(a.t, reply.Verdicts)
	a.answered(write, func(index int, at int64) outcome {
		for _, refusal := range reply.Refusals {
			if refusal.Series == index && slices.Contains(refusal.Times, at) {
				assert.Equal(a.t, series.KindConflict, refusal.Kind, refusal.Cause)
				return conflicting
			}
		}
		return accepted
	})
	for _, receipt := range reply.Receipts {
		_, forked := a.successors.LoadOrStore(link{receipt.Source, receipt.Previous}, receipt.Position)
		assert.False(a.t, forked, "two records follow %+v", receipt.Previous)
		a.newest[receipt.Position.Log] = receipt.Position
		a.past = append(a.past, receipted{receipt, write})
	}
	if r.IntN(3) == 0 {
		a.audit(ctx, pick(r, a.past[len(a.past)-1], pick(r, a.past...)))
	}
	return nil
}

// audit checks that the head and the headers still reflect a write.
func (a *agent) audit(ctx context.Context, old receipted) {
	log := old.Position.Log
	head, headErr := a.client.Head(ctx, log)
	headers, err := a.client.Headers(ctx, log, storeapi.HeadersRequest{Sources: []plan.Source{old.Source}, UpTo: old.Position})
	if headErr == nil {
		assert.Empty(a.t, head.Gaps)
		assert.True(a.t, slices.ContainsFunc(head.Shards, func(s header.Shard) bool {
			return s.ID == old.Shard && old.Position.Seq <= s.Position.Seq && s.Position.Seq <= head.Position.Seq
		}), "the head is behind %+v", old.Receipt)
	}
	if err != nil {
		return
	}
	a.count("audits of headers")
	var written pane.Changes
	for _, h := range headers {
		written = append(written, h.Written...)
	}
	for _, one := range old.write {
		spans := written.Of(pane.Metrics{pane.MetricOf(one.Labels.Get("__name__"))})
		uncovered := slices.ContainsFunc(one.Samples, func(s series.Sample) bool { return !spans.Has(s.T) })
		assert.False(a.t, uncovered && plan.DefaultSourceLabels().Of(one.Labels) == old.Source, "no header covers a write of %.200s", one.Labels)
	}
}

// compareTwins checks that a write is stored whole for each source, and that a query sees one snapshot of each log.
func (w *load) compareTwins(ctx context.Context, r *rand.Rand) {
	var data result
	expression := fmt.Sprintf("count_over_time(left%s[2d]) != count_over_time(right%[1]s[2d])", pick(r, "", `{host!="pair"}`, `{__replica__=~".+"}`))
	_, err := askAPI(ctx, pick(r, w.cluster.nodes...).url(), "query", url.Values{"query": {expression}, "time": {seconds(w.newest)}}, &data)
	if err == nil {
		w.count("comparisons of twins")
		assert.Empty(w.t, data.Result, expression)
	}
}

// readAll checks all that was settled before a moment, by every route, and waits for each to work.
func (w *load) readAll(c *cluster, asOf time.Time) {
	for _, matchers := range halves {
		require.EventuallyWithT(w.t, func(t *assert.CollectT) {
			q := question{matchers, w.newest - 200*hour, w.newest, asOf}
			assert.NoError(t, w.readEveryWay(w.t.Context(), c.client(), c.nodes[0].url(), q))
		}, 4*time.Minute, time.Second)
	}
}
