package blocks

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

const halfHour = Window / 4

func TestPlan(t *testing.T) {
	block := func(id string, halfHours, bytes int64) Meta {
		return Meta{ID: id, MinTime: halfHours * halfHour, MaxTime: (halfHours+1)*halfHour - 1, Bytes: bytes}
	}
	const large = 1 << 30
	for name, c := range map[string]struct {
		metas            []Meta
		cutUpTo, maxSpan int64
		want             string
	}{
		"an open window waits":            {metas: []Meta{block("a", 0, 1), block("b", 1, 1)}, cutUpTo: Window},
		"the given order stays":           {metas: []Meta{block("a", 1, 2), block("b", 0, 1), block("c", 4, 1)}, cutUpTo: Day, want: "ab"},
		"before 1970":                     {metas: []Meta{block("a", -1, 1), block("b", -2, 1), block("c", 0, 1)}, cutUpTo: Day, want: "ab"},
		"a day that is over":              {metas: []Meta{block("a", 0, 1), block("b", 47, 1), block("c", 48, 1)}, cutUpTo: 3 * Day, want: "ab"},
		"a short retention keeps windows": {metas: []Meta{block("a", 0, 1), block("b", 47, 1)}, cutUpTo: 3 * Day, maxSpan: Day - 1},
		"late blocks leave a large one":   {metas: []Meta{block("a", 0, large), block("b", 0, 1), block("c", 9, 1)}, cutUpTo: 3 * Day, want: "bc"},
		"until they are worth it":         {metas: []Meta{block("a", 0, large), block("b", 0, large/4)}, cutUpTo: 3 * Day, want: "ab"},
		"too large together":              {metas: []Meta{block("a", 0, 20*large), block("b", 1, 20*large)}, cutUpTo: 3 * Day},
	} {
		got := ""
		for _, meta := range Plan(c.metas, c.cutUpTo, c.maxSpan, 0) {
			got += meta.ID
		}
		assert.Equal(t, c.want, got, name)
	}
}

func TestNoMergeMakesAHeaderThatIsTooLargeToRead(t *testing.T) {
	s := newStore(t, buckettest.NewMemory())
	var metas []Meta
	for i := range 8 {
		metas = append(metas, write(t, s, floats(fmt.Sprintf("%01000d", i), 1, 1))...)
	}
	const most = 7000
	chosen := Plan(metas, Day, 0, most)
	require.Len(t, chosen, 3)
	merged, err := s.Merge(t.Context(), chosen)
	require.NoError(t, err)
	assert.InDelta(t, most-500, merged[0].HeaderBytes, 500)
}

// Each half hour brings a block, and late samples for every window of the 26 hours before it.
func TestAWeekOfCutsLeavesFewBlocksAndRewritesLittle(t *testing.T) {
	for _, cutBytes := range []int64{20 << 20, 1800 << 20} {
		var metas []Meta
		var made, written, rewritten int64
		most := 0
		add := func(mint, maxt, bytes int64) {
			made++
			metas = append(metas, Meta{ID: fmt.Sprint(made), MinTime: mint, MaxTime: maxt, Bytes: bytes})
		}
		for now := halfHour; now <= 7*Day; now += halfHour {
			add(now-halfHour, now-1, cutBytes)
			written += cutBytes
			for back := Window; back <= 13*Window; back += Window {
				add(now-back, now-back, 10<<10)
			}
			for chosen := Plan(metas, now, 0, 0); chosen != nil; chosen = Plan(metas, now, 0, 0) {
				require.Greater(t, len(chosen), 1)
				merged := Meta{MinTime: latest, MaxTime: earliest}
				for _, meta := range chosen {
					merged = Meta{MinTime: min(merged.MinTime, meta.MinTime), MaxTime: max(merged.MaxTime, meta.MaxTime), Bytes: merged.Bytes + meta.Bytes}
				}
				metas = slices.DeleteFunc(metas, func(meta Meta) bool { return slices.Contains(chosen, meta) })
				add(merged.MinTime, merged.MaxTime, merged.Bytes)
				rewritten += merged.Bytes
			}
			most = max(most, len(metas))
		}
		t.Logf("cuts of %d MiB: at most %d blocks, and each byte rewritten %.2f times", cutBytes>>20, most, float64(rewritten)/float64(written))
		assert.Less(t, most, 70)
		assert.Less(t, rewritten, written*5/2)
	}
}
