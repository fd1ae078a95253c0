package catalog

import (
	"time"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// NewestInstalls returns, by owner, the last install that an engine has. That stays the same if the catalog loses it.
func (s State) NewestInstalls() map[string]controlapi.Kept {
	newest := map[string]controlapi.Kept{}
	for _, kept := range s.Kept.Installs {
		if kept.Install.Time >= newest[kept.Owner].Install.Time {
			newest[kept.Owner] = kept
		}
	}
	return newest
}

// HeardWithin reports whether a controller has answered lately.
func (f *Follower) HeardWithin(d time.Duration) bool {
	last := f.clock.Load()
	return last != nil && time.Since(last.at) < d
}
