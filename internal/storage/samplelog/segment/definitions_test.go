package segment

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestDefinitionsRememberFewShortLabelsAndAllLongOnes(t *testing.T) {
	const count = 3 * maxShortLabels
	long := strings.Repeat("x", 200)
	nameOf := func(i int) labels.Labels {
		return labels.FromStrings("id", fmt.Sprint(i), "job", fmt.Sprint(i%7), "long", long)
	}
	var w DefinitionWriter
	for i := range count {
		w.Add(nameOf(i))
	}
	require.LessOrEqual(t, len(w.short), maxShortLabels)
	require.Equal(t, 1, strings.Count(string(w.Encoded), long))
	next := 0
	require.True(t, w.Each(func(found []labels.Label) {
		require.True(t, labels.Equal(nameOf(next), labels.New(found...)))
		next++
	}))
	require.Equal(t, count, next)
}
