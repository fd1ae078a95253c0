package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// An install waits at most two measurements and one veto for aggregators that do not answer.
const (
	// measureSlack is how much longer than an aggregator the controller waits.
	measureSlack   = 3 * time.Second
	measureRounds  = 2
	prepareTimeout = 5 * time.Second
)

// measuringPriority is that of a query, since someone is waiting for the install. While live panes are late, each node that
// measures gives way to them. It is not refused, since the install may be the edit that mends them.
func (c *controller) measuringPriority() schedule.Priority {
	if c.reports.within(recent).CatchingUp() {
		return schedule.Background
	}
	return schedule.Query
}

// measuring is a request, and the fanout that has its summaries.
type measuring struct {
	pull.ShardMeasureRequest
	fanout *wire.Fanout[pull.MeasureReply]
}

// measure returns each candidate's size over all shards, and notes on what could not be measured.
// A shard that its first aggregator does not measure goes to its second, and counts once.
func measure(ctx context.Context, t wire.Transport, catalog *plan.Catalog, candidates []*plan.Summary) (_ pull.MeasureReply, notes []string) {
	if len(candidates) == 0 {
		return pull.MeasureReply{}, nil
	}
	fanout, failure := pull.ShardMeasure.Fanout(struct{ Summaries []*plan.Summary }{candidates})
	if failure != nil {
		return pull.NewMeasurement(len(candidates)).Reply(), []string{"nothing could be measured: " + failure.Error()}
	}
	total, missing := pull.NewMeasurement(len(candidates)), catalog.Shards
	for choice := 0; choice < measureRounds && len(missing) > 0; choice++ {
		shardsOf, measured := byAggregator(missing, choice), map[int]bool{}
		ask := func(ctx context.Context, to wire.Peer) (wire.Empty, error) {
			request := measuring{pull.ShardMeasureRequest{Shards: shardsOf[to.ID], Summaries: candidates}, fanout}
			return wire.Empty{}, measureWithRetry(ctx, t, catalog, to, request, total.Add)
		}
		first, patient := pull.ShardMeasureRequest{Summaries: candidates}, pull.ShardMeasureRequest{Summaries: candidates, Patient: true}
		timeout := first.Time() + patient.Time() + 2*slackFor(candidates)
		for _, a := range askEach(ctx, catalog, shardsOf, len(candidates), timeout, ask) {
			if a.err != nil {
				failure = fmt.Errorf("%s: %w", a.from, a.err)
				continue
			}
			for _, shard := range shardsOf[a.from] {
				measured[shard] = true
			}
		}
		missing = slices.DeleteFunc(slices.Clone(missing), func(s plan.Shard) bool { return measured[s.ID] })
	}
	if len(missing) > 0 {
		notes = []string{fmt.Sprintf("%d of %d shards could not be measured", len(missing), len(catalog.Shards))}
		if failure != nil {
			notes[0] += ": " + failure.Error()
		}
	}
	sum := total.Reply()
	sum.ShardsLeftOut = len(missing)
	if sum.LeftOut > 0 {
		notes = append(notes, fmt.Sprintf("the sources of %s could not be measured, so sizes may be too small: %s", english.Plural(sum.LeftOut, "agent", ""), sum.Why))
	}
	return sum, notes
}

// measureWithRetry asks one aggregator to measure its shards. It calls add once, unless it fails.
//
// If it runs out of time for some agents, the shards are measured again with more. The slowest agent to
// measure is the one with the most series, which is the one that a plan is least likely to fit.
func measureWithRetry(ctx context.Context, t wire.Transport, catalog *plan.Catalog, to wire.Peer, request measuring, add func(pull.MeasureReply)) error {
	began := time.Now()
	var unfinished *pull.MeasureReply
	err := measureAt(ctx, t, to, request, func(reply pull.MeasureReply) {
		if reply.LeftOut > 0 && time.Since(began) >= request.Time() {
			unfinished = &reply
			return
		}
		add(reply)
	})
	if unfinished == nil {
		return err
	}
	request.Patient = true
	again, err := measureElsewhere(ctx, t, catalog, to.ID, request)
	if err != nil || again.LeftOut > unfinished.LeftOut {
		again = *unfinished
	}
	add(again)
	return nil
}

// measureElsewhere has each shard measured by its next aggregator that is up, or else by the same one again.
// The one that ran out of time may be what is slow, as when it cannot read the raw store.
func measureElsewhere(ctx context.Context, t wire.Transport, catalog *plan.Catalog, slow string, request measuring) (pull.MeasureReply, error) {
	isOther := func(id string) bool {
		n, known := catalog.Node(id)
		return known && !n.Down && id != slow
	}
	shardsOf := map[string][]int{}
	for _, s := range catalog.Shards {
		if !slices.Contains(request.Shards, s.ID) {
			continue
		}
		id, next := slow, slices.IndexFunc(s.Aggregators, isOther)
		if next > 0 { // Otherwise the first has failed already.
			id = s.Aggregators[next]
		}
		shardsOf[id] = append(shardsOf[id], s.ID)
	}
	total := pull.NewMeasurement(len(request.Summaries))
	ask := func(ctx context.Context, to wire.Peer) (wire.Empty, error) {
		own := request
		own.Shards = shardsOf[to.ID]
		return wire.Empty{}, measureAt(ctx, t, to, own, total.Add)
	}
	for _, a := range askEach(ctx, catalog, shardsOf, len(request.Summaries), request.Time()+slackFor(request.Summaries), ask) {
		if a.err != nil {
			return pull.MeasureReply{}, a.err
		}
	}
	return total.Reply(), nil
}

// slackFor adds to measureSlack the time in which an aggregator reads many candidates, and adds up and sends their sizes.
func slackFor(candidates []*plan.Summary) time.Duration {
	return measureSlack + time.Duration(len(candidates)/5000)*time.Second
}

func measureAt(ctx context.Context, t wire.Transport, to wire.Peer, request measuring, add func(pull.MeasureReply)) error {
	ctx, cancel := context.WithTimeout(ctx, request.Time()+slackFor(request.Summaries))
	defer cancel()
	own := struct {
		Shards  []int
		Patient bool
	}{request.Shards, request.Patient}
	var malformed error
	err := request.fanout.Call(ctx, t, to, own, func(reply pull.MeasureReply) {
		if len(reply.Sizes) != len(request.Summaries) {
			malformed = fmt.Errorf("it gave %d sizes for %d summaries", len(reply.Sizes), len(request.Summaries))
			return
		}
		add(reply)
	})
	return cmp.Or(err, malformed)
}

// prepare is the first phase of an install. It returns a node's veto, or else a note on those that were not heard.
func prepare(ctx context.Context, t wire.Transport, catalog *plan.Catalog, p *plan.Plan, timeout time.Duration) (veto string, notes []string) {
	request := pull.PrepareRequest{Plan: p, DryRun: true}
	for _, g := range catalog.Generations {
		if g.State == plan.Active {
			request.Keep = append(request.Keep, g.Number)
		}
	}
	fanout, err := pull.ShardPrepare.Fanout(request)
	if err != nil {
		return "the plan cannot be sent: " + err.Error(), nil
	}
	shardsOf := byAggregator(catalog.Shards, 0)
	for _, n := range catalog.Nodes {
		if n.Tier == plan.Aggregator && !n.Draining && !n.Down && shardsOf[n.ID] == nil {
			shardsOf[n.ID] = []int{} // it may inherit some
		}
	}
	var unheard []answer[wire.Empty]
	for _, a := range askEach(ctx, catalog, shardsOf, len(p.Summaries), timeout, func(ctx context.Context, to wire.Peer) (wire.Empty, error) {
		return wire.Empty{}, fanout.Call(ctx, t, to, struct{ Shards []int }{shardsOf[to.ID]}, func(wire.Empty) {})
	}) {
		// Invalid is a node that could never run the plan, for instance because it is an older version.
		if wire.Is(a.err, wire.OverBudget) || wire.Is(a.err, wire.Invalid) {
			return fmt.Sprintf("%s refused the plan: %v", a.from, a.err), nil
		}
		if a.err != nil {
			unheard = append(unheard, a)
		}
	}
	if len(unheard) > 0 {
		notes = []string{fmt.Sprintf("%d of %d aggregators could not be asked whether the plan fits: %s: %v", len(unheard), len(shardsOf), unheard[0].from, unheard[0].err)}
	}
	return "", notes
}

// byAggregator groups shards by the aggregator at one place in their lists.
func byAggregator(shards []plan.Shard, choice int) map[string][]int {
	shardsOf := map[string][]int{}
	for _, s := range shards {
		if choice < len(s.Aggregators) {
			shardsOf[s.Aggregators[choice]] = append(shardsOf[s.Aggregators[choice]], s.ID)
		}
	}
	return shardsOf
}

type answer[Reply any] struct {
	from  string
	reply Reply
	err   error
}

// A call and its reply take askedBytes for each summary that they name. All calls under way name at most maxAsked.
const askedBytes, maxAsked = 768, 3 << 19

// askEach calls the aggregators about so many summaries, and returns their answers in order of id.
func askEach[Reply any](ctx context.Context, catalog *plan.Catalog, shardsOf map[string][]int, summaries int, timeout time.Duration,
	call func(context.Context, wire.Peer) (Reply, error),
) []answer[Reply] {
	answers := make([]answer[Reply], len(shardsOf))
	var calls sync.WaitGroup
	underWay := await.NewGate(max(1, maxAsked/max(summaries, 1)))
	for i, id := range slices.Sorted(maps.Keys(shardsOf)) {
		n, _ := catalog.Node(id)
		underWay.MustEnter()
		calls.Go(func() {
			defer underWay.Leave()
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			reply, err := call(ctx, wire.Peer{ID: id, URL: n.URL})
			answers[i] = answer[Reply]{id, reply, err}
		})
	}
	calls.Wait()
	return answers
}
