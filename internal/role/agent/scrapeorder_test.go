package agent_test

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

func TestAResendNeverShowsAPartOfAScrape(t *testing.T) {
	const width = 600
	// The small ceiling has no room for an hour, so that is sent in slices.
	for _, ceiling := range []int64{0, 12 << 20} {
		simulate(t, func(t *testing.T, w *world) {
			m := w.machine("a", func(m *machine) { m.ceiling = ceiling })
			restore := w.store.Backup()
			for began := ago(time.Hour); began < ago(10*time.Minute); began += 5 * 60_000 {
				var scrapes []series.Series
				for i := range width {
					s := run("one", began, began+5*60_000-1, "n", strconv.Itoa(i))
					for j := range s.Samples {
						s.Samples[j].F = w.rng.Float64()
					}
					scrapes = append(scrapes, s)
				}
				m.write(scrapes...)
			}
			want := w.stored("one")

			var mu sync.Mutex
			partial := 0
			m.setIntercept(func(method string, call func() error) error {
				mu.Lock() // Batches go side by side, and the store is read between two.
				defer mu.Unlock()
				err := call()
				if method != storeapi.Append.Name {
					return err
				}
				stored := w.stored("one")
				if len(stored) > 0 && len(stored) < len(want) {
					partial++
				}
				assert.Subset(t, []int{width}, slices.Compact(slices.Sorted(maps.Values(seriesByTime(stored)))))
				return err
			})
			restore()
			pass(idleCall)
			m.setIntercept(nil)
			require.Equal(t, want, w.stored("one"))
			require.Positive(t, partial, "the resend must take several batches")
		})
	}
}

func TestSamplesOfOneTimeThatCameInManyWritesAreResentInMany(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m, at := w.machine("a"), ago(time.Minute)
		m.maxCallBytes.Store(16 << 10)
		restore := w.store.Backup()
		for write := range 30 {
			var some []series.Series
			for i := range 100 {
				some = append(some, point("c", "one", at, w.rng.Float64(), "n", strconv.Itoa(100*write+i)))
			}
			m.write(some...)
		}
		restore()
		pass(idleCall)
		require.Len(t, w.stored("one"), 3000)
	})
}

// seriesByTime counts the lines of a dump at each time.
func seriesByTime(lines []string) map[string]int {
	counts := map[string]int{}
	for _, line := range lines {
		_, rest, _ := strings.Cut(line, "}")
		at := strings.Fields(rest)[0]
		counts[at]++
	}
	return counts
}
