package ruler

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// lookback is what a read finds of one rule before its span, by the key of the series. It has the highest draft of each time, in order.
// Values are left out, since the lookback only says which series are open, and when the rule ran.
type lookback map[string][]earlierPoint

type earlierPoint struct {
	at                   int64
	number               int32
	isStale, isWithdrawn bool
}

// add takes the points of one draft of a series, and returns how many more it then has.
func (l lookback) add(key string, points []earlierPoint) (added int) {
	if len(points) == 0 {
		return 0
	}
	known := l[key]
	points = append(points, known...)
	slices.SortFunc(points, func(a, b earlierPoint) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(b.number, a.number)) })
	l[key] = slices.Clone(slices.CompactFunc(points, func(a, b earlierPoint) bool { return a.at == b.at }))
	return len(l[key]) - len(known)
}

// putLast gives some drafts the last sample of each series, with no true value.
// If they are to have all times, each also gets one point, which is a value if any is.
func (l lookback) putLast(into *drafts, withAllTimes bool) {
	hasValue := map[int64]bool{}
	for key, points := range l {
		isLast := true
		for _, p := range slices.Backward(points) {
			point := p.draft()
			had, isKnown := hasValue[p.at]
			if isLast && !p.isWithdrawn || withAllTimes && (!isKnown || point.isValue() && !had) {
				into.put(key, point)
				hasValue[p.at] = had || point.isValue()
			}
			isLast = isLast && p.isWithdrawn
		}
	}
}

func (p earlierPoint) draft() draft {
	point := series.Sample{T: p.at}
	switch {
	case p.isStale:
		point = marker(p.at)
	case p.isWithdrawn:
		point = replica.Withdrawn(p.at)
	}
	return draft{point, int(p.number)}
}
