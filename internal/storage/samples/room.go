package samples

import (
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Crowded returns the indexes of those of a batch's series that the store does not know, and cannot remember within so many bytes.
// The head then sizes itself to that room too.
func (s *Store) Crowded(batch []series.Series, room int64) []int {
	s.room.Store(room)
	const forgetEvery = 10 * time.Second
	s.keyRoom.Store(min(room/keyShare, maxKeyRoom))
	crowded := s.tails.crowded(batch, room)
	// The store goes by its samples' times, which stand still while all senders are refused.
	if now := time.Now().UnixMilli(); len(crowded) > 0 && now-s.tails.forgot.Load() > forgetEvery.Milliseconds() {
		s.tails.forgot.Store(now)
		s.tails.forgetBefore(now-recentTime, 0)
		return s.tails.crowded(batch, room)
	}
	return crowded
}

func (t *Tails) crowded(batch []series.Series, room int64) (indexes []int) {
	// Each series may be of a new metric. New sources are the holder's to limit.
	const most = tailBytes + familyBytes
	t.mu.Lock()
	defer t.mu.Unlock()
	room -= int64(tailBytes*len(t.byHash) + familyBytes*(len(t.families)-len(t.free)))
	if room >= most*int64(len(batch)) {
		return nil
	}
	for i, series := range batch {
		if _, known := t.byHash[series.Labels.Hash()]; !known && len(series.Samples) > 0 && isSenders(series.Labels) {
			room -= most
			if room < 0 {
				indexes = append(indexes, i)
			}
		}
	}
	return indexes
}

// isSenders reports whether a series is neither one of beats nor a rule's draft.
func isSenders(stored labels.Labels) bool { return !replica.IsBeat(stored) && !replica.IsDraft(stored) }
