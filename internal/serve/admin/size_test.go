package admin

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongListsAreRefusedUndecoded(t *testing.T) {
	list := func(n int) string { return "[" + strings.Repeat("null,", n-1) + "null]" }
	require.NoError(t, checkCounts([]byte(`{"queries":`+list(maxQueries)+`}`)))
	require.ErrorContains(t, checkCounts([]byte(`{"queries":`+list(maxQueries+1)+`,"queries":[]}`)), "queries")
	require.ErrorContains(t, checkCounts([]byte(`{"queries":[{"forms":`+list(maxListItems+1)+`}]}`)), "forms")
}

func FuzzCounts(f *testing.F) {
	f.Add([]byte(`{"queries":[{"name":"a","forms":[{}],"filters":["a"]},null]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		var request PlanRequest
		var outline struct{ Queries listLengths }
		if checkCounts(body) == nil && json.Unmarshal(body, &request) == nil {
			require.NoError(t, json.Unmarshal(body, &outline))
			require.GreaterOrEqual(t, int(outline.Queries), len(request.Queries))
		}
	})
}
