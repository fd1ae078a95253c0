package raw

import (
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestTheLatestDescriptionComesFirst(t *testing.T) {
	dir := t.TempDir()
	s := start(t, dir)
	summary, histogram := metadata.Metadata{Type: model.MetricTypeSummary}, metadata.Metadata{Type: model.MetricTypeHistogram}
	describe := func(m metadata.Metadata) {
		_, err := s.Write(t.Context(), []rawclient.Series{{Labels: labels.FromStrings("__name__", "print_seconds"), Metadata: m}}, nil)
		require.NoError(t, err)
	}
	expect := func(want ...metadata.Metadata) {
		t.Helper()
		for _, metric := range []string{"", "print_seconds"} {
			got, err := s.Metadata(t.Context(), metric)
			require.NoError(t, err)
			require.Equal(t, want, got["print_seconds"])
		}
	}
	describe(summary)
	describe(histogram)
	expect(histogram, summary)
	s.stop()
	s = start(t, dir)
	expect(histogram, summary)
	describe(summary) // The release is rolled back.
	expect(summary, histogram)
}
