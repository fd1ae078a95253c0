package api

import (
	"math"
	"testing"
)

func FuzzTimeParameters(f *testing.F) {
	for _, text := range []string{"1799145600.123", "2027-01-05T10:00:00Z", "5m", "NaN", "1e300", "-0"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = parseTime(text)
		if d, err := parseDuration(text); err == nil && d == math.MinInt64 {
			t.Errorf("%q overflowed", text)
		}
	})
}
