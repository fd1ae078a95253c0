package collector

import (
	"time"

	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// pace groups bundles by how long agents take over a batch of their history. A batch ends with its slowest summary,
// so each pace has a lane of its own. Otherwise a quantile over a day would hold a plain sum to its own speed.
type pace int

// paceLimits has the longest that a bundle of each pace takes, but for the last.
var paceLimits = [...]time.Duration{250 * time.Millisecond, 2 * time.Second}

const paces = pace(len(paceLimits) + 1)

// after returns a bundle's pace once a batch has brought these results.
// Only a batch from deep in history can show it to be quick: a short repair is quick for any summary.
func (p pace) after(results []pull.Result, deep bool) pace {
	var took time.Duration
	for _, r := range results {
		took, deep = took+r.Took, deep && r.Err == nil
	}
	for p < paces-1 && took > paceLimits[p] {
		p++
	}
	// The margin keeps a bundle near a limit from changing lanes with every batch.
	for deep && p > 0 && took < paceLimits[p-1]/2 {
		p--
	}
	return p
}
