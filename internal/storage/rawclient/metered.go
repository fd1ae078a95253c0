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

	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

const (
	// These estimate the processor time that a read takes of a store with three replicas.
	seriesCost  = 50 * time.Microsecond
	byteCost    = 10 * time.Nanosecond
	refusalCost = 100_000 * seriesCost
	// A refusal is repeated for refusalLife, without asking the store. At most maxRefusals are remembered.
	refusalLife = 5 * time.Minute
	maxRefusals = 1000
)

// overLimit matches a refusal of a read for its size, by Cortex's queriers, by its store gateways, or by gRPC between them.
var overLimit = regexp.MustCompile(`the query hit the (max number|aggregated)[^(]*(\(limit: [^)]*\))?|exceeded (series|chunks|bytes) limit|message larger than max`)

// asTooLarge turns such a refusal into a wire.TooLarge, since no retry mends it.
func asTooLarge(err error) error {
	if status, ok := errors.AsType[*statusError](err); ok && overLimit.MatchString(status.text) {
		return wire.Errorf(wire.TooLarge, "the raw store says that %s", overLimit.FindString(status.text))
	}
	return err
}

// Metered is a Remote as users' queries read it. A foreign store gives a read all that it asks for at the expense of
// writes, so reads that are not Narrow are charged to their schedule.Turn. Terrace's own store needs no such care.
type Metered struct {
	*Remote

	mu sync.Mutex
	// refused is by selector.
	refused map[string]refusedRead
}

type refusedRead struct {
	from, to int64
	at       time.Time
	err      error
}

// Metered returns the view of the store that users' queries have.
func (r *Remote) Metered() *Metered { return &Metered{Remote: r, refused: map[string]refusedRead{}} }

// Narrow reports whether a selector is confined to one origin, which makes it cheap for any store.
func Narrow(matchers []*labels.Matcher) bool {
	return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
		return m.Type == labels.MatchEqual && m.Value != "" && slices.Contains(originLabels[:], m.Name)
	})
}

// Querier implements Store.
func (p *Metered) Querier(from, to int64) (storage.Querier, error) {
	q, err := p.Remote.Querier(from, to)
	if err != nil || p.Syncs() {
		return q, err
	}
	return meteredQuerier{q, p, from, to}, nil
}

type meteredQuerier struct {
	storage.Querier
	store    *Metered
	from, to int64
}

func (q meteredQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	p := q.store
	key, read := describeRead(q.from, q.to, hints, matchers)
	if err := p.recall(key, read); err != nil {
		return storage.ErrSeriesSet(err)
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
	if !Narrow(matchers) {
		schedule.TurnOf(ctx).Charge(cost)
	}
	return set
}

// Refused returns the refusal that a Select would repeat, or nil. It does not ask the store.
func (p *Metered) Refused(from, to int64, hints *storage.SelectHints, matchers []*labels.Matcher) error {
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

// recall returns the refusal of a read that was no longer than this one, and of about the same time: a dashboard's last refresh.
func (p *Metered) recall(key string, read refusedRead) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	r, ok := p.refused[key]
	if !ok || time.Since(r.at) > refusalLife || read.to-read.from < r.to-r.from || max(read.to-r.to, r.to-read.to) > refusalLife.Milliseconds() {
		return nil
	}
	return r.err
}
