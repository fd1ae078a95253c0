package soak

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheRuleTellsLeaksFromNoise(t *testing.T) {
	const samplesAMinute = 100_000
	for name, c := range map[string]struct {
		role, measure string
		value         func(minute float64) float64
		level         bool
	}{
		"a cache that fills":      {"engine", "memory", func(m float64) float64 { return (100 + 10*min(m, 20)) * mib }, true},
		"a sawtooth":              {"engine", "memory", func(m float64) float64 { return float64(100+30*(int(m)%4)) * mib }, true},
		"a MiB a minute":          {"engine", "memory", func(m float64) float64 { return (100 + m) * mib }, false},
		"a goroutine in 2 min":    {"agent", "goroutines", func(m float64) float64 { return 20 + m/2 }, false},
		"falling behind":          {"engine", "lag", func(m float64) float64 { return 5 + m/4 }, false},
		"disk in step with data":  {"agent", "disk", func(m float64) float64 { return 3 * samplesAMinute * m }, true},
		"disk that outruns data":  {"agent", "disk", func(m float64) float64 { return 30 * samplesAMinute * m }, false},
		"disk that needs no data": {"engine", "disk", func(m float64) float64 { return 3 * samplesAMinute * m }, false},
	} {
		var readings []reading
		for minute := range 60 {
			at := time.Duration(minute) * time.Minute
			readings = append(readings,
				reading{at, c.role, "n", 1, c.measure, c.value(float64(minute))}, reading{at, c.role, "n", 1, "samples", float64(minute * samplesAMinute)})
		}
		verdicts := judge(readings, time.Hour)
		require.Len(t, verdicts, 1, name)
		require.Equal(t, c.level, verdicts[0].level(), "%s:\n%s", name, table(verdicts))
	}
}

func TestANodeThatFallsSilentIsNotLevel(t *testing.T) {
	verdicts := judge([]reading{{0, "engine", "n", 1, "lag", 1}, {30 * time.Minute, "engine", "n", 1, "lag", 1}}, time.Hour)
	require.False(t, verdicts[0].level())
}

func TestPanesMayMoveButNotMultiply(t *testing.T) {
	for leftBehind, level := range map[float64]bool{0: true, 20 * mib: false} {
		var readings []reading
		for at := time.Duration(0); at < time.Hour; at += time.Minute {
			first, second := float64(100*mib), 0.0
			if at >= 40*time.Minute {
				first, second = leftBehind, 100*mib
			}
			readings = append(readings, reading{at, "engine", "a", 1, "panes", first}, reading{at, "engine", "b", 2, "panes", second})
		}
		verdicts := judge(readings, time.Hour)
		require.Len(t, verdicts, 1)
		require.Equal(t, level, verdicts[0].level(), table(verdicts))
	}
}
