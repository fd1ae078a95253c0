package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestAStalePaneDoesNotPassForFreshOnceTheClockIsSetRight(t *testing.T) {
	const skew = 200 * time.Second
	for name, downFor := range map[string]time.Duration{"running": 0, "restarted at once": time.Second, "restarted later": skew} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, dir := newRig(t), t.TempDir()
				a := r.start("a", dir)
				twoRounds()
				r.skew.Store(int64(skew))
				twoRounds()
				require.Greater(t, time.Until(a.Now()), skew/2)
				repair := make(chan struct{})
				defer close(repair)
				r.before(pull.ShardPanes.Name, func() { <-repair })
				written := time.Now()
				r.write("late", 10)
				twoRounds()

				r.skew.Store(0)
				if downFor > 0 {
					a.stop()
					time.Sleep(downFor)
					r.isolate("a", downFor < skew)
					a = r.restart("a", dir)
				}
				time.Sleep(20 * time.Second)
				got, err := a.ask(query.Request{Origin: query.FromSummary, Step: 60_000, MaxLag: 10 * time.Minute})
				if downFor == 0 {
					require.NoError(t, err)
				}
				require.False(t, got.asOf.After(written), got.asOf)
			})
		})
	}
}
