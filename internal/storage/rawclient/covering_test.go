package rawclient

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestASelectorCoversAWriteButNotEveryPodOfItsHost(t *testing.T) {
	for format, narrow := range map[string]bool{"pod-%d": true, "pod.%d": false} {
		pod := func(i int) labels.Labels {
			return labels.FromStrings("__name__", "x", "host", "h", "pod", fmt.Sprintf(format, i))
		}
		var series []Series
		var chosen []int
		for i := range 1000 {
			series, chosen = append(series, Series{Labels: pod(i)}), append(chosen, i)
		}
		matchers := covering(series, chosen)
		for i := range 1100 {
			selected := !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(pod(i).Get(m.Name)) })
			require.Equal(t, i < 1000 || !narrow, selected, pod(i))
		}
	}
}
