package store

import (
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAReadThatMeetsDamageHalfwayNamesTheBlockToRepair(t *testing.T) {
	inWorld(t, 2, oneNode, func(t *testing.T, w *world) {
		host, a := w.hostIn(1), w.agent("agent")
		lost := point(host, now(), 1)
		lost.Labels = labels.FromStrings("__name__", "old", "host", host)
		a.write(lost)
		require.NoError(t, w.nodes["a"].keeper.serving()[1].samples.Cut(t.Context()))
		a.write(manySeries(host, 5000)...)
		for _, key := range w.bucket.Keys("") {
			if strings.Contains(key, "/chunks/") {
				require.NoError(t, w.bucket.Delete(t.Context(), key))
			}
		}

		// The answer to the first selector is under way before the second meets the block.
		readBoth := func() error {
			q, err := w.admin().Querier(0, now())
			require.NoError(t, err)
			defer q.Close()
			sound := q.Select(t.Context(), false, nil, everything)
			damaged := q.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "old"))
			require.True(t, sound.Next())
			require.False(t, damaged.Next())
			return damaged.Err()
		}
		err := readBoth()
		require.ErrorContains(t, err, "terrace store repair-block")
		id := regexp.MustCompile(` block (\w+)`).FindStringSubmatch(err.Error())[1]

		_, err = w.admin().RepairBlock(t.Context(), "nonesuch")
		require.ErrorContains(t, err, "no block")
		count, err := w.admin().RepairBlock(t.Context(), id)
		require.NoError(t, err)
		assert.EqualValues(t, 1, count)
		require.NoError(t, readBoth())
		assert.Len(t, w.gaps(), 1)
	})
}
