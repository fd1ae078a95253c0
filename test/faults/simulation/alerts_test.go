package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func (s *ruled) ignorePages(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.pages, name)
}

// Its owner gives the log up, and other raw nodes try to take it over.
func TestALogWhoseWritesHangGivesOnePageUntilTheyPass(t *testing.T) {
	for log, objects := range []string{"", "segment/", "segment/"} {
		t.Run(fmt.Sprint(log), func(t *testing.T) {
			longtest.Skip(t)
			withRulesOn(t, inBucket, func(s *ruled) {
				s.net.change(func() {
					s.net.bucketDelay = func(r buckettest.Request) time.Duration {
						if _, inLog, isOfLog := strings.Cut(r.Key, fmt.Sprintf("/%d/", log)); isOfLog && r.Writes() && strings.HasPrefix(inLog, objects) {
							return time.Hour
						}
						return 0
					}
				})
				time.Sleep(8 * time.Minute)
				// A sender with a host in that log stops. Its hosts are held, but an alert about the whole fleet may begin.
				s.ignorePages("Quiet")
				s.requirePages("TerraceRawStoreDown")
				s.net.change(func() { s.net.bucketDelay = nil })
				time.Sleep(6 * time.Minute)
				s.ignorePages("Quiet")
				s.requirePages("TerraceRawStoreDown resolved")
			})
		})
	}
}

func TestRulesGoOnSoonAfterARawNodesPause(t *testing.T) {
	for _, layout := range []layout{inFolder, inBucket} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			longtest.Skip(t)
			withRulesOn(t, layout, func(s *ruled) {
				for round := range 6 {
					paused := s.all("raw")[round%layout.nodes]
					s.pause(true, paused)
					time.Sleep(45 * time.Second)
					s.pause(false, paused)
					host, resumed := fmt.Sprint("agent-0-", round), time.Now()
					s.heat.Store(host, 3.0)
					time.Sleep(2*time.Minute + upTo(s.rng, 15*time.Second))
					require.WithinRange(s.t, s.firstPage("RecordedHot "+host), resumed, resumed.Add(45*time.Second))
				}
			})
		})
	}
}
