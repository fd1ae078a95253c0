package pairs

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// These worlds of agreeing replicas have a known flaw. Each has a group with an interval of over a minute.

func assertLack(t *testing.T, f flaw, seeds ...uint64) {
	t.Helper()
	for _, seed := range seeds {
		assert.Empty(t, drawAgreeing(seed, anyMishap...).judge(t)[f], seed)
	}
}

func TestALateQueueMixesNoRoundWhileTheOtherReplicaOwesASlowerGroup(t *testing.T) {
	xfail.Always(t, "an election ranks a replica that owes a series of another group no higher than one whose round is short")
	assertLack(t, mixed, 13460)
}

func TestACounterThatIsRecordedFromASlowScrapeDoesNotFall(t *testing.T) {
	xfail.Always(t, "the replicas' values are further apart than a counter is held for")
	assertLack(t, fall, 1768, 3219, 4113)
}
