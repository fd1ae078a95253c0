package pairs

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// The leader restarts between two rounds, and so never ends the label. The new term's bridge then shows the heir's last sample of it.
func TestALabelThatALeaderForgetsJustBeforeItLosesTheLeadGainsNoSample(t *testing.T) {
	xfail.Always(t, "the label has one sample more than its group has rounds")
	w := drawBacklog(7_001_534)
	w.delays = [2]int64{}
	assert.Empty(t, w.judge(t)[doubledRound])
}

// The replica that is behind has no timetable for its rules, so their rounds are not paired.
func TestARecordedLabelFollowsItsGroupWhileAReplicaIsBehind(t *testing.T) {
	xfail.Always(t, "at a change of leader, the label lacks a round that is shown of its group")
	assert.Empty(t, drawBacklog(555).judge(t)[strayLabel])
}

// The follower's `up` has been late for hours, and a group of rules has the scrape's interval. So its rounds of the scrape are unknown.
func TestALabelFollowsAScrapeWhoseRoundsAreUnknown(t *testing.T) {
	xfail.Always(t, "the label changes in another replica's round than the one that is shown")
	assert.Empty(t, drawBothShort(5_620_223).judge(t)[outOfStep])
}

// The term of the heir reaches back over the dead leader's last whole round. The heir's own lacks a bucket, and has no grade.
func TestAHistogramKeepsItsLastWholeRoundIfBothReplicasThenLoseOneBucket(t *testing.T) {
	xfail.Always(t, "the buckets have no sample for two intervals")
	assert.Empty(t, withRulesApart(7_002_270).judge(t)[lostRound])
}
