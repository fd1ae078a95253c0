package storeapi

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// ReadOptions narrow reads. The zero value reads all sources, as of the read's start.
type ReadOptions struct {
	// Sources, unless it is empty, hides all others. An agent must name its own.
	Sources []plan.Source
	// AtLeast has positions that are recent enough. A log that has one is spared a look at the bucket, and fails the read
	// with Lacking if it has lost the position.
	AtLeast Positions
	// Shown has Scope.Shown for all logs.
	Shown []objectlog.Position
	// MayWithhold is that of Scope. Observe is told of those sources.
	MayWithhold bool
	// Observe is told what each log's answer reflects, before any of it is returned. It is called on any goroutine.
	Observe func(log int, view View)
}

// Querier implements storage.Queryable, with the zero ReadOptions.
func (c *Client) Querier(from, to int64) (storage.Querier, error) {
	return c.Queryable(ReadOptions{}).Querier(from, to)
}

// Queryable reads series as they are stored, from those logs that can have them. It streams: memory does not grow with
// the result. A read that reaches a gap has a warning. One whose owner is lost after its first series fails.
func (c *Client) Queryable(options ReadOptions) storage.Queryable {
	return storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		return &querier{client: c, options: options, from: from, to: to, logs: map[int]*logQuerier{}}, nil
	})
}

type querier struct {
	client   *Client
	options  ReadOptions
	from, to int64

	mu   sync.Mutex
	logs map[int]*logQuerier
}

// route returns the logs that a selector must ask, and their queriers.
func (q *querier) route(ctx context.Context, matchers []*labels.Matcher) (logs []int, queriers []*logQuerier, _ error) {
	layout, err := q.client.Layout(ctx)
	if err != nil {
		return nil, nil, err
	}
	sources := map[int][]plan.Source{}
	for _, source := range q.options.Sources {
		log := layout.LogOf(source)
		sources[log] = append(sources[log], source)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, log := range layout.logsMatching(matchers) {
		if len(sources) > 0 && len(sources[log]) == 0 {
			continue
		}
		if q.logs[log] == nil {
			request := Envelope[Scope]{Store: layout.Store, Log: log, Replaces: q.client.replaces(layout), Request: Scope{Sources: sources[log], AtLeast: q.options.AtLeast[log]}}
			request.Request.MayWithhold = q.options.MayWithhold
			request.Request.ReplicasFormat = replica.FormatVersion
			for _, p := range q.options.Shown {
				if p.Log == log && len(request.Request.Shown) < MaxListed {
					request.Request.Shown = append(request.Request.Shown, p)
				}
			}
			q.logs[log] = &logQuerier{client: q.client, request: request, from: q.from, to: q.to, observe: q.options.Observe, forgotten: math.MinInt64}
		}
		logs = append(logs, log)
		queriers = append(queriers, q.logs[log])
	}
	return logs, queriers, nil
}

func (q *querier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	wanted := storage.SelectHints{Start: q.from, End: q.to}
	if hints != nil {
		wanted = storage.SelectHints{Start: max(q.from, hints.Start), End: min(q.to, hints.End), Func: hints.Func, Limit: hints.Limit}
	}
	if wanted.End < wanted.Start {
		return storage.EmptySeriesSet()
	}
	logs, queriers, err := q.route(ctx, matchers)
	if err != nil {
		return storage.ErrSeriesSet(err)
	}
	set := &unionSet{logs: logs, queriers: queriers, sets: make([]storage.SeriesSet, len(logs)), sorted: sorted, hints: wanted}
	err = eachLog(logs, func(place, _ int) error {
		set.sets[place] = queriers[place].selectSeries(ctx, sorted, wanted, matchers)
		return nil
	})
	if err != nil {
		return storage.ErrSeriesSet(err)
	}
	return set
}

// unionSet is the series of several logs. No series is in two.
type unionSet struct {
	logs     []int
	queriers []*logQuerier
	sorted   bool
	hints    storage.SelectHints

	begun bool
	// clips means that hints.Start was raised to a time before which some of the logs still have samples.
	clips bool
	// sets are those that have not ended.
	sets []storage.SeriesSet
	err  error
}

// begin has all the logs' requests leave together.
func (s *unionSet) begin() {
	if s.begun {
		return
	}
	s.begun = true
	s.err = eachLog(s.logs, func(place, _ int) error { return s.sets[place].Err() })
	// Each log deletes at times of its own. What only some of them still have would pass for the whole.
	for _, q := range s.queriers {
		if forgotten := q.forgottenBefore(); len(s.queriers) > 1 && forgotten > s.hints.Start {
			s.hints.Start, s.clips = forgotten, true
		}
	}
	if s.err == nil && s.sorted && len(s.sets) > 1 {
		s.sets = []storage.SeriesSet{storage.NewMergeSeriesSet(s.sets, 0, storage.ChainedSeriesMerge)}
	}
}

func (s *unionSet) Next() bool {
	s.begin()
	for s.err == nil && len(s.sets) > 0 {
		if s.sets[0].Next() {
			return true
		}
		s.err = s.sets[0].Err()
		s.sets = s.sets[1:]
	}
	return false
}

func (s *unionSet) At() storage.Series {
	if s.clips {
		return clip(s.sets[0].At(), s.hints.Start)
	}
	return s.sets[0].At()
}

func (s *unionSet) Err() error {
	s.begin()
	return s.err
}

func (s *unionSet) Warnings() annotations.Annotations {
	s.begin()
	return gapWarnings(s.queriers, s.hints.Start, s.hints.End)
}

func gapWarnings(queriers []*logQuerier, from, to int64) annotations.Annotations {
	var gaps []objectlog.Gap
	for _, q := range queriers {
		gaps = append(gaps, q.seenGaps()...)
	}
	return header.GapWarnings(gaps, from, to)
}

func (q *querier) LabelNames(ctx context.Context, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return q.lookUp(ctx, LookUpRequest{Names: true}, hints, matchers)
}

func (q *querier) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return q.lookUp(ctx, LookUpRequest{Label: []byte(name)}, hints, matchers)
}

func (q *querier) lookUp(ctx context.Context, request LookUpRequest, hints *storage.LabelHints, matchers []*labels.Matcher) ([]string, annotations.Annotations, error) {
	if hints != nil {
		request.Limit = hints.Limit
	}
	logs, queriers, err := q.route(ctx, matchers)
	if err != nil {
		return nil, nil, err
	}
	found := make([][]string, len(logs))
	err = eachLog(logs, func(place, _ int) (err error) {
		found[place], err = queriers[place].lookUp(ctx, request, matchers)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	all := slices.Concat(found...)
	slices.Sort(all)
	all = slices.Compact(all)
	if request.Limit > 0 {
		all = all[:min(len(all), request.Limit)]
	}
	return all, gapWarnings(queriers, q.from, q.to), nil
}

func (q *querier) Close() (err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, log := range q.logs {
		err = errors.Join(err, log.close())
	}
	clear(q.logs)
	return err
}

// Metadata returns the descriptions of one metric, or of all if metric is empty. Any log may have some.
func (c *Client) Metadata(ctx context.Context, metric string) (map[string][]metadata.Metadata, error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return nil, err
	}
	found := make([]map[string][]header.Description, layout.Logs)
	err = eachLog(layout.SampleLogs(), func(_, log int) (err error) {
		found[log], err = call(ctx, c, Metadata, log, metric)
		return err
	})
	if err != nil {
		return nil, err
	}
	return latestFirst(found), nil
}

// latestFirst joins the descriptions that several logs have.
func latestFirst(logs []map[string][]header.Description) map[string][]metadata.Metadata {
	joined := map[string][]header.Description{}
	for _, families := range logs {
		for name, variants := range families {
			joined[name] = append(joined[name], variants...)
		}
	}
	all := map[string][]metadata.Metadata{}
	for name, variants := range joined {
		slices.SortStableFunc(variants, func(a, b header.Description) int { return cmp.Compare(b.Sent, a.Sent) })
		for _, variant := range variants {
			if !slices.Contains(all[name], variant.Metadata) {
				all[name] = append(all[name], variant.Metadata)
			}
		}
	}
	return all
}
