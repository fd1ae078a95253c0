package storeapi

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// maxBundles is the most calls that a log's part of a large write is sent in.
const maxBundles = 64

// LargeWrite holds the series of a write compressed, and dealt to their logs.
type LargeWrite struct {
	layout Layout
	byLog  map[int][]*bundle
	// firstSources each began a bundle. Later ones share those.
	firstSources map[plan.Source]*bundle
	// series counts those of all pieces so far.
	series int
}

// bundle is all that a large write has of some sources of one log.
type bundle []encodedSeries

type encodedSeries struct {
	body []byte
	// indexes has the place in the write of each series.
	indexes []int
}

// NewLargeWrite visits the pieces of a write once.
func NewLargeWrite(layout Layout, pieces series.Pieces) (*LargeWrite, error) {
	l := &LargeWrite{layout: layout, byLog: map[int][]*bundle{}, firstSources: map[plan.Source]*bundle{}}
	return l, pieces(l.add)
}

func (l *LargeWrite) add(piece []series.Series) error {
	dealt := map[*bundle][]int{}
	for _, g := range samplelog.GroupBySource(l.layout.SourceLabels, piece) {
		to := l.bundleOf(g.Source)
		dealt[to] = append(dealt[to], g.Indexes...)
	}
	for to, indexes := range dealt {
		some := make([]series.Series, len(indexes))
		for i, index := range indexes {
			some[i] = piece[index]
			indexes[i] += l.series
		}
		*to = append(*to, encodedSeries{remotewrite.Encode(some), indexes})
	}
	l.series += len(piece)
	return nil
}

// Each visits all series, some at a time, with those of the write's refusals that are theirs. These then index the series visited.
func (l *LargeWrite) Each(refusals []series.Refusal, visit func([]series.Series, []series.Refusal) error) error {
	bySeries := map[int][]series.Refusal{}
	for _, refusal := range refusals {
		bySeries[refusal.Series] = append(bySeries[refusal.Series], refusal)
	}
	for _, log := range slices.Sorted(maps.Keys(l.byLog)) {
		for _, encoded := range joinBundles(l.byLog[log]) {
			some, err := remotewrite.Decode(encoded.body)
			if err == nil {
				err = visit(some, encoded.refusals(bySeries))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (e encodedSeries) refusals(bySeries map[int][]series.Refusal) (own []series.Refusal) {
	for i, index := range e.indexes {
		for _, refusal := range bySeries[index] {
			refusal.Series = i
			own = append(own, refusal)
		}
	}
	return own
}

func joinBundles(bundles []*bundle) (all bundle) {
	for _, b := range bundles {
		all = append(all, *b...)
	}
	return all
}

var bundleSeed = maphash.MakeSeed()

func (l *LargeWrite) bundleOf(source plan.Source) *bundle {
	if known := l.firstSources[source]; known != nil {
		return known
	}
	log := l.layout.LogOf(source)
	if len(l.byLog[log]) == maxBundles {
		return l.byLog[log][maphash.String(bundleSeed, string(source))%maxBundles]
	}
	begun := new(bundle)
	l.firstSources[source] = begun
	l.byLog[log] = append(l.byLog[log], begun)
	return begun
}

// AppendLarge is Append for series that are not in w. Each source's series go in one call, so they become one record.
func (c *Client) AppendLarge(ctx context.Context, w Write, large *LargeWrite) (Appended, error) {
	parts := map[int]*part{}
	for log := range large.byLog {
		parts[log] = &part{verdict: objectlog.Contained}
	}
	return appendParts(parts, func(log int, p *part) error { return c.appendBundles(ctx, w, log, large.byLog[log], p) })
}

// AppendPieces is NewLargeWrite, and then AppendLarge.
func (c *Client) AppendPieces(ctx context.Context, w Write, pieces series.Pieces) (Appended, error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return Appended{}, err
	}
	large, err := NewLargeWrite(layout, pieces)
	if err != nil {
		return Appended{}, err
	}
	return c.AppendLarge(ctx, w, large)
}

// appendBundles sends bundles in one call, or in halves if they are too large for the log's owner.
func (c *Client) appendBundles(ctx context.Context, w Write, log int, bundles []*bundle, p *part) error {
	err := c.appendJoined(ctx, w, log, bundles, p)
	if !wire.Is(err, wire.TooLarge) || len(bundles) == 1 {
		return err
	}
	// A source that is too large by itself must not keep the others out.
	var tooLarge error
	for half := range slices.Chunk(bundles, (len(bundles)+1)/2) {
		err := c.appendBundles(ctx, w, log, half, p)
		if wire.Is(err, wire.TooLarge) {
			tooLarge = err
		} else if err != nil {
			return err
		}
	}
	return tooLarge
}

func (c *Client) appendJoined(ctx context.Context, w Write, log int, bundles []*bundle, p *part) error {
	var bodies [][]byte
	var indexes []int
	for _, encoded := range joinBundles(bundles) {
		bodies = append(bodies, encoded.body)
		indexes = append(indexes, encoded.indexes...)
	}
	// A later call must lie in one history with the earlier ones.
	if earlier := p.reply.Receipts; len(earlier) > 0 {
		w.Newest = Positions{log: earlier[len(earlier)-1].Position}
	}
	request, _ := newAppendRequest(w, log, nil, nil)
	request.Series = remotewrite.Join(bodies)
	reply, err := call(ctx, c, Append, log, request)
	if wire.Is(err, Lacking) {
		p.verdict = objectlog.Lacking
	}
	if err != nil {
		return err
	}
	_, err = p.takeReply(reply, nil, indexes)
	return err
}
