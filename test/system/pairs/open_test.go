package pairs

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// longestGapOfLabel returns the longest time between two samples that a read shows of any value of a group's label.
func (w *agreeing) longestGapOfLabel(t *testing.T, g int) int64 {
	t.Helper()
	h := hearing{agreeing: w, shown: read(t, w.store(), pane.Span{To: w.length}, "state"), judged: pane.Span{From: 15 * minute, To: w.length - 10*minute}}
	var times []int64
	for _, key := range h.keys() {
		if key.group == g && key.metric == "state" {
			for _, b := range h.inside(h.of(key)) {
				times = append(times, b.t)
			}
		}
	}
	slices.Sort(times)
	return slices.Max(gapsOf(times))
}

// Each replica lacks one other series, and both have every sample of the label.
func TestALabelThatTwoShortReplicasBothHaveLosesNoRound(t *testing.T) {
	xfail.Always(t, "while both replicas are short, some rounds of a changing label are shown from neither")
	for _, seed := range []uint64{5, 266} {
		w := drawCrossed(seed)
		for g, group := range w.groups {
			assert.Less(t, w.longestGapOfLabel(t, g), 2*group.interval, "group %d of seed %d: %v", g, seed, w)
		}
	}
}
