//go:build linux

package soak

import (
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// This takes over an hour, so it needs -timeout.
func TestAnHoursSoakLevelsOff(t *testing.T) {
	xfail.OnRequest(t, "with this seed, a pair's agent's memory and an aggregator's connections once did not level off")
	defer func(d time.Duration, s uint64) { *duration, *seed = d, s }(*duration, *seed)
	*duration, *seed = time.Hour, 4817
	TestSoak(t)
}
