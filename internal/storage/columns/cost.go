package columns

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	// paneOverhead is a pane's header and its place in a tile.
	paneOverhead = 92
	tileOverhead = 256
)

// HistoryBytes returns what Bytes reaches once the store holds s.History of s, if the groups stay the same.
// It adds no room to grow.
func HistoryBytes(s *plan.Summary, sh summary.Shape) int64 {
	s, sh = summary.StoredShape(s, sh)
	// A pane or two may arrive before the oldest is trimmed.
	step := slices.Min(s.Grid)
	panes, tiles := summary.Panes(s.Grid, s.History)+2, s.History/tileWidth(s)+2
	bytes := float64(panes) * (paneOverhead + summary.ContentBytes(s, plan.Engine, sh, step))
	if s.Kind.AcrossTime() {
		for _, width := range rollUpWidths {
			if summary.Panes(s.Grid, width-1) > 1 {
				bytes += float64(s.History/width+1) * (paneOverhead + summary.ContentBytes(s, plan.Engine, sh, width))
			}
		}
	}
	keys := sh.Keys(s)
	if ranked(s) {
		// Any series may lead at some time, and every pane may bring new ones. Their keys stay until they are pruned.
		keys = min(max(sh.Series, keys), keys*summary.Panes(s.Grid, s.History+2*tileWidth(s))*8/7)
	}
	dictionary := dictionaryOverhead + keys*(entryOverhead+2*cmp.Or(sh.KeyBytes, summary.DefaultKeyBytes))
	return int64(bytes) + dictionary + tiles*(tileOverhead+keys/4)
}
