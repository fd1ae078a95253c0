package schedule

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// coresUsed keeps two queues that share a budget full of turns of one priority for ten seconds, and returns the cores that those had.
func coresUsed(t *testing.T, spare *Spare, p Priority) float64 {
	const length, turn = 10 * time.Second, 10 * time.Millisecond
	resource := Resource{Spare: spare, Lanes: []Lane{{Slots: 4}}}
	s := New(Config{Store: resource, Processor: resource})
	ctx, cancel := context.WithTimeout(With(t.Context(), p), length)
	defer cancel()
	var workers sync.WaitGroup
	var turns atomic.Int64
	for i := range 20 {
		workers.Go(func() {
			for []*Queue{s.Store, s.Processor}[i%2].Do(ctx, Work{}, func(context.Context) { time.Sleep(turn) }) == nil {
				turns.Add(1)
			}
		})
	}
	workers.Wait()
	return float64(turns.Load()) * turn.Seconds() / length.Seconds()
}

func TestBackgroundWorkHasTheCoresThatLiveWorkLeaves(t *testing.T) {
	for name, c := range map[string]struct {
		live     int
		priority Priority
		cores    float64
	}{
		"with no live work it has all its lanes":  {0, Background, 8},
		"with some it has the other cores":        {1, Background, 3},
		"with no core left it has a fifth of one": {4, Background, 0.2},
		"however much live work waits":            {400, Background, 0.2},
		"other work is not held up":               {400, Query, 8},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				spare := NewSpare(4)
				for range c.live {
					defer spare.Hold()()
				}
				require.InEpsilon(t, c.cores, coresUsed(t, spare, c.priority), 0.02)
				require.Zero(t, spare.running, "work that gave up holds nothing")
				require.Empty(t, spare.waiting)
			})
		})
	}
}

func TestBackgroundWorkGoesOnAsSoonAsLiveWorkEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spare := NewSpare(1)
		time.AfterFunc(5*time.Second, spare.Hold())
		require.InEpsilon(t, (0.2+8)/2, coresUsed(t, spare, Background), 0.02)
	})
}
