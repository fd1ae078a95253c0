package rawclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

const (
	// These estimate the processor time that a read takes of a store with three replicas.
	seriesCost  = 50 * time.Microsecond
	byteCost    = 10 * time.Nanosecond
	refusalCost = 100_000 * seriesCost
	// paceSlack is how long a node's unused share is kept for it, and the longest that one read waits for it.
	paceSlack = 10 * time.Second
	// A refusal is repeated for refusalLife, without asking the store. At most maxRefusals are remembered.
	refusalLife = 5 * time.Minute
	maxRefusals = 1000
)

// overLimit matches a store's refusal of a read for its size.
var overLimit = regexp.MustCompile(`the query hit the (max number|aggregated)[^(]*(\(limit: [^)]*\))?`)

// asTooLarge turns such a refusal into a wire.TooLarge, since no retry mends it.
func asTooLarge(err error) error {
	if status, ok := errors.AsType[*statusError](err); ok && overLimit.MatchString(status.text) {
		return wire.Errorf(wire.TooLarge, "the raw store says that %s", overLimit.FindString(status.text))
	}
	return err
}

// Paced is a Remote as users' queries read it. A foreign store gives a read all that it asks for at the expense of
// writes, so reads that are not confined to a few origins get a share of its processors, and wait when that is spent.
type Paced struct {
	*Remote
	cores float64

	mu sync.Mutex
	// paid is when the reads so far will have been paid for.
	paid time.Time
	// refused is by selector.
	refused map[string]refusedRead
}

type refusedRead struct {
	from, to int64
	at       time.Time
	err      error
}

// Pace returns a view of the store whose wide reads use about so many of its cores. Terrace's own store needs none.
func (r *Remote) Pace(cores float64) *Paced {
	return &Paced{Remote: r, cores: cores, refused: map[string]refusedRead{}}
}

// Querier implements Store.
func (p *Paced) Querier(from, to int64) (storage.Querier, error) {
	q, err := p.Remote.Querier(from, to)
	if err != nil || p.Syncs() {
		return q, err
	}
	return pacedQuerier{q, p, from, to}, nil
}

type pacedQuerier struct {
	storage.Querier
	pace     *Paced
	from, to int64
}

func (q pacedQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	p := q.pace
	key, read := describeRead(q.from, q.to, hints, matchers)
	if err := p.recall(key, read); err != nil {
		return storage.ErrSeriesSet(err)
	}
	wide := !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
		return m.Type == labels.MatchEqual && m.Value != "" && slices.Contains(originLabels[:], m.Name)
	})
	if wait := p.wait(); wide && wait > 0 {
		if !await.Sleep(ctx, wait) {
			return storage.ErrSeriesSet(ctx.Err())
		}
		if err := p.recall(key, read); err != nil {
			return storage.ErrSeriesSet(err)
		}
	}
	ctx, room := withRoom(ctx)
	set := q.Querier.Select(ctx, sorted, hints, matchers...)
	cost := time.Duration(room.series.Load())*seriesCost + time.Duration(room.bytes.Load())*byteCost
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if wire.Is(set.Err(), wire.TooLarge) {
		maps.DeleteFunc(p.refused, func(_ string, r refusedRead) bool { return now.Sub(r.at) > refusalLife })
		if cost += refusalCost; len(p.refused) < maxRefusals {
			read.at, read.err = now, set.Err()
			p.refused[key] = read
		}
	}
	if wide {
		owed := max(p.paid.Sub(now), -paceSlack) + time.Duration(min(float64(cost)/p.cores, float64(2*paceSlack)))
		p.paid = now.Add(min(owed, paceSlack))
	}
	return set
}

// Refused returns the refusal that a Select would repeat, or nil. It does not ask the store.
func (p *Paced) Refused(from, to int64, hints *storage.SelectHints, matchers []*labels.Matcher) error {
	if p.Syncs() {
		return nil
	}
	return p.recall(describeRead(from, to, hints, matchers))
}

func describeRead(from, to int64, hints *storage.SelectHints, matchers []*labels.Matcher) (string, refusedRead) {
	if hints == nil {
		return fmt.Sprint(matchers), refusedRead{from: from, to: to}
	}
	return fmt.Sprint(matchers, hints.Func == "series", hints.Limit), refusedRead{from: max(from, hints.Start), to: min(to, hints.End)}
}

func (p *Paced) wait() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Until(p.paid)
}

// recall returns the refusal of a read that was no longer than this one, and of about the same time: a dashboard's last refresh.
func (p *Paced) recall(key string, read refusedRead) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	r, ok := p.refused[key]
	if !ok || time.Since(r.at) > refusalLife || read.to-read.from < r.to-r.from || max(read.to-r.to, r.to-read.to) > refusalLife.Milliseconds() {
		return nil
	}
	return r.err
}
