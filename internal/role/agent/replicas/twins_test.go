package replicas

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// The other replica still has an alert that the leader has lost or ended. Its sample of it must not wait as for a request that hangs.
func TestNothingWaitsForASeriesThatTheTwinNoLongerHas(t *testing.T) {
	const steady, alert = "job:up:sum", "ALERTS,alertname=old"
	for name, story := range map[string]func(*bench){
		"the leader has restarted": func(*bench) {},
		"the agent has restarted, and first hears of its end": func(b *bench) {
			b.restart()
			b.sendNamed("a", 60, steady)
			b.sendNamed("b", 60, steady)
			b.sendNamed("a", -60, alert)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t)
				for second := int64(0); second < 60; second += 15 {
					b.sendNamed("a", second, steady, alert)
					b.sendNamed("b", second, steady, alert)
				}
				story(b)
				b.sleepUntil(75)
				b.sendNamed("a", 75, steady)
				b.sendNamed("b", 75, steady, alert)
				require.LessOrEqual(t, time.Since(time.UnixMilli(epoch+75_000)), longestHold)
			})
		})
	}
}

// A rule's sample lies past the other replica's first scrape, so the term that the scrape begins does not include it.
func TestAFirstScrapeThatARuleHasOvertakenIsStoredWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, errors, requests := newBench(t), "errors_total", "requests_total"
		b.run()
		b.sendNamed("a", 0, errors, requests)
		b.sendNamed("a", 3, "job:up:sum")
		b.sendNamed("b", 2, errors)
		b.sendNamed("b", 17, errors)
		b.sendNamed("b", 2, requests)
		b.sendNamed("b", 17, requests)
		synctest.Wait()
		require.Equal(t, rawclient.Times(b.read(nameOf(0, errors))), rawclient.Times(b.read(nameOf(0, requests))))
	})
}
