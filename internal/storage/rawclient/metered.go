package rawclient

import (
	"context"
	"errors"
	"regexp"
	"slices"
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

// Metered is a Remote as users' queries read it. A foreign store gives a read all that it asks for at the expense of
// writes, so reads that are not Narrow are charged to their schedule.Turn. Terrace's own store needs no such care.
type Metered struct{ *Remote }

// Narrow reports whether a selector is confined to one origin, which makes it cheap for any store.
func Narrow(matchers []*labels.Matcher) bool {
	return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
		return m.Type == labels.MatchEqual && m.Value != "" && slices.Contains(originLabels[:], m.Name)
	})
}

// Querier implements Store.
func (p Metered) Querier(from, to int64) (storage.Querier, error) {
	q, err := p.Remote.Querier(from, to)
	if err != nil || p.Syncs() {
		return q, err
	}
	return meteredQuerier{q}, nil
}

type meteredQuerier struct{ storage.Querier }

func (q meteredQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	ctx, room := withRoom(ctx)
	set := q.Querier.Select(ctx, sorted, hints, matchers...)
	cost := time.Duration(room.series.Load())*seriesCost + time.Duration(room.bytes.Load())*byteCost
	if wire.Is(set.Err(), wire.TooLarge) {
		cost += refusalCost
	}
	if !Narrow(matchers) {
		schedule.TurnOf(ctx).Charge(cost)
	}
	return set
}
