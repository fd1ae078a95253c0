package store

import (
	"context"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

func TestAReadThatMeetsDamageHalfwayNamesTheBlockToRepair(t *testing.T) {
	inWorld(t, 2, oneNode, func(t *testing.T, w *world) {
		host, a := w.hostIn(1), w.agent("agent")
		lost := point(host, now(), 1)
		lost.Labels = labels.FromStrings("__name__", "old", "host", host)
		a.write(lost)
		require.NoError(t, w.nodes["a"].manager.serving()[1].samples.Cut(t.Context()))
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

// endingWriter ends its request, as the memory account does, once the answer has begun.
type endingWriter struct {
	http.ResponseWriter
	end context.CancelCauseFunc
}

func (w endingWriter) Write(data []byte) (int, error) {
	w.end(memory.ErrShort)
	return w.ResponseWriter.Write(data)
}

func TestAReadThatIsEndedHalfwayForMemorySaysSo(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		w.agent("agent").write(manySeries("h", 5000)...)
		w.net.Wrap("a", func(serve http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				ctx, end := context.WithCancelCause(r.Context())
				defer end(nil)
				serve.ServeHTTP(endingWriter{w, end}, r.WithContext(ctx))
			})
		})
		_, err := read(t.Context(), w.admin(), everything)
		require.ErrorContains(t, err, memory.ErrShort.Error())
	})
}
