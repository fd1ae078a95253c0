package rulegroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARuleMaySetItsPatience(t *testing.T) {
	patience, err := PatienceOf(map[string]string{"summary": "5m"}, time.Minute)
	require.NoError(t, err)
	require.Equal(t, time.Minute, patience)
	for text, want := range map[string]time.Duration{"0": 0, "0s": 0, "1m30s": 90 * time.Second, "30m": MaxPatience} {
		patience, err = PatienceOf(map[string]string{PatienceAnnotation: text}, time.Minute)
		require.NoError(t, err)
		require.Equal(t, want, patience)
	}
	for _, text := range []string{"", "30", "-1s", "31m", "{{ $value }}"} {
		_, err = PatienceOf(map[string]string{PatienceAnnotation: text}, time.Minute)
		require.ErrorContains(t, err, "from 0s to 30m", text)
	}
}
