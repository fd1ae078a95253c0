package samplelog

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
	var w definitionWriter
	for i := range count {
		w.add(nameOf(i))
	}
	require.LessOrEqual(t, len(w.short), maxShortLabels)
	require.Equal(t, 1, strings.Count(string(w.encoded), long))
	next := 0
	require.True(t, w.each(func(found []labels.Label) {
		require.True(t, labels.Equal(nameOf(next), labels.New(found...)))
		next++
	}))
	require.Equal(t, count, next)
}
