package store

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

func TestTheLogsOfANodeSweepAtDifferentMoments(t *testing.T) {
	const logs = 6
	for name, isWritten := range map[string]bool{"idle": false, "written": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, logs, oneNode, func(t *testing.T, w *world) {
				agent := w.agent("agent")
				scrapeFor := func(d time.Duration) {
					for range d / (10 * time.Second) {
						for log := range logs {
							if isWritten {
								agent.write(point(w.hostIn(log), now(), 1))
							}
						}
						time.Sleep(10 * time.Second)
					}
				}
				_, err := w.admin().Status(t.Context())
				require.NoError(t, err)
				scrapeFor(3 * time.Minute)

				var mu sync.Mutex
				bySecond := map[int64]map[string]bool{}
				w.nodes["a"].path.SetPlan(func(r buckettest.Request) buckettest.Fault {
					mu.Lock()
					defer mu.Unlock()
					if r.Op == buckettest.List && strings.HasSuffix(r.Key, "/history/") && !strings.Contains(r.Key, "/catalog/") {
						second := time.Now().Unix()
						if bySecond[second] == nil {
							bySecond[second] = map[string]bool{}
						}
						bySecond[second][r.Key] = true
					}
					return buckettest.Fault{}
				})
				scrapeFor(2 * time.Minute)
				mu.Lock()
				defer mu.Unlock()
				require.NotEmpty(t, bySecond)
				for _, swept := range bySecond {
					require.Len(t, swept, 1)
				}
			})
		})
	}
}
