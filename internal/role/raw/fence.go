package raw

import (
	"context"
	"hash/maphash"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// forward is write for a node of the cluster.
//
// An attempt that its sender has given up may still arrive, and store what a later attempt was refused. So it is refused once the
// store has a later marker of that sender. A sender's attempts and markers take turns, so none is half stored when a marker is.
func (s *store) forward(ctx context.Context, f remotewrite.Forward) ([]rawclient.Refusal, error) {
	var turns []int
	for _, m := range []*rawclient.Marker{f.Attempt, f.Marker} {
		if m != nil {
			turns = append(turns, int(maphash.String(stripeSeed, m.Writer)%uint64(len(s.writers))))
		}
	}
	slices.Sort(turns)
	for _, i := range slices.Compact(turns) {
		s.writers[i].Lock()
		defer s.writers[i].Unlock()
	}
	if f.Attempt != nil {
		if later, err := s.hasMarkerAfter(ctx, *f.Attempt); err != nil {
			return nil, err
		} else if later {
			return nil, remotewrite.ErrSuperseded
		}
	}
	refusals, err := s.store(ctx, f)
	for i := range refusals {
		// The sender's clock has let the sample pass, and one wrong clock must not have it dropped.
		refusals[i].ForNow = refusals[i].ForNow || refusals[i].Cause == tooNew
	}
	return refusals, err
}

func (s *store) hasMarkerAfter(ctx context.Context, m rawclient.Marker) (bool, error) {
	q, err := s.Querier(min(int64(m.Position), rawclient.EndOfTime)+1, rawclient.EndOfTime)
	if err != nil {
		return false, err
	}
	defer q.Close()
	set := q.Select(ctx, false, nil, exactly(m.Series().Labels)...)
	if !set.Next() {
		return false, set.Err()
	}
	it := set.At().Iterator(nil)
	return it.Next() != chunkenc.ValNone, it.Err()
}

// exactly returns the selector of a series.
func exactly(series labels.Labels) (matchers []*labels.Matcher) {
	series.Range(func(l labels.Label) {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	return matchers
}
