package rawclient

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"
)

func TestALimitOnLabelNamesIsNoLimitOnSeries(t *testing.T) {
	cortex := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("limit") != "" {
			_, _ = io.WriteString(w, `{"data": ["a"]}`)
		} else {
			_, _ = io.WriteString(w, `{"data": ["d", "c", "b", "a"]}`)
		}
	}))
	defer cortex.Close()
	remote, err := Dial(Config{URL: cortex.URL, WriteURL: cortex.URL})
	require.NoError(t, err)
	querier, err := remote.withMarkers().Querier(0, EndOfTime)
	require.NoError(t, err)
	names, _, err := querier.LabelNames(t.Context(), &storage.LabelHints{Limit: 3}, labels.MustNewMatcher(labels.MatchEqual, "a", "x"))
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b", "c"}, names)
}
