package ruler

import (
	"maps"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// takings has when some Alertmanager last took this engine's alerts, by their origin. It keeps that for as long as a page may be made up.
type takings struct {
	mu       sync.Mutex
	byOrigin map[originHash]time.Time
	swept    time.Time
}

// originHash is an origin with a hash for its link, which may be long.
type originHash struct {
	link   uint64
	starts int64
}

func hashOrigin(link string, starts time.Time) originHash {
	return originHash{xxhash.Sum64String(link), starts.UnixMilli()}
}

func (t *takings) noteTaken(taken []notice) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if t.byOrigin == nil {
		t.byOrigin = map[originHash]time.Time{}
	}
	if now.Sub(t.swept) >= resendEvery {
		t.swept = now
		maps.DeleteFunc(t.byOrigin, func(_ originHash, at time.Time) bool { return now.Sub(at) >= restoreWithin })
	}
	for _, n := range taken {
		t.byOrigin[hashOrigin(n.GeneratorURL, n.StartsAt)] = now
	}
}

func (t *takings) WasTaken(link string, starts time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, isKnown := t.byOrigin[hashOrigin(link, starts)]
	return isKnown
}
