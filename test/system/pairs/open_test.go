package pairs

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// These worlds of agreeing replicas have a known flaw. Each has an interval of over a minute, so it is outside the manual's promise.

func assertLack(t *testing.T, f flaw, seeds ...uint64) {
	t.Helper()
	for _, seed := range seeds {
		assert.Empty(t, drawAgreeing(seed, anyMishap...).judge(t)[f], seed)
	}
}

func TestAQueueThatIsLateJustAfterMissedRoundsMixesNoRound(t *testing.T) {
	xfail.Always(t, "the replica's series show another interval than the other's, so its rounds get no grade")
	assertLack(t, mixed, 1107, 2479, 18046, 19110)
}

func TestARestartOfASlowLeaderThatLosesAQueueCountsNoLabelTwice(t *testing.T) {
	xfail.Always(t, "a series' edges follow its group's rounds only at intervals of up to 90 s")
	assertLack(t, twoLabels, 853)
}

func TestACounterThatIsRecordedFromASlowScrapeDoesNotFall(t *testing.T) {
	xfail.Always(t, "the replicas' values are further apart than a counter is held for")
	assertLack(t, fall, 1768, 3219, 4113)
}
