package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestEveryLogOfAFolderThatWentBackWaitsForItsAgents(t *testing.T) {
	inWorld(t, 4, oneNode, func(t *testing.T, w *world) {
		w.isFolder = true
		requireGapsAfterASnapshot(t, w)
	})
}

func TestEveryLogOfABucketThatWentBackWaitsForItsAgents(t *testing.T) {
	xfail.Always(t, "a bucket's log learns that it went back only from a node with a lost position")
	inWorld(t, 4, oneNode, requireGapsAfterASnapshot)
}

// requireGapsAfterASnapshot has only log 0 shown a lost position.
func requireGapsAfterASnapshot(t *testing.T, w *world) {
	running, down := w.agent("running"), w.agent("down")
	scrape := func() {
		running.write(point(w.hostIn(0), now(), 1))
		for log := 1; log < w.config.Logs; log++ {
			down.write(point(w.hostIn(log), now(), 1))
		}
	}
	status := func() []*storeapi.LogStatus {
		time.Sleep(time.Minute)
		logs, err := w.admin().SampleLogsStatus(t.Context())
		require.NoError(t, err)
		require.Len(t, logs[0].Gaps, 1)
		return logs
	}
	scrape()
	snapshot := w.bucket.Clone()
	scrape()
	w.nodes["a"].kill()
	w.bucket.Revert(snapshot)
	w.start("a")
	_, _ = running.try(t.Context(), point(w.hostIn(0), now(), 1)) // It shows its lost position.

	for _, log := range status()[1:] {
		require.Len(t, log.Gaps, 1, "log %d", log.Log)
		require.Equal(t, []string{"down"}, log.Mending[log.Gaps[0].ID].Agents)
		require.NoError(t, w.admin().ClearGap(t.Context(), log.Gaps[0]))
	}

	w.nodes["a"].kill()
	w.start("a")
	for _, log := range status()[1:] {
		require.Empty(t, log.Gaps, "a cleared gap must not come back")
	}
}
