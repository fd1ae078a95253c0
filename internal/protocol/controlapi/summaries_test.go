package controlapi

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

var variedReports = SummaryReports{
	{Key: pane.Key{Generation: 2, Summary: 20_000}, Ready: true, Progress: 1, Bytes: 1 << 33, Disk: 5},
	{Key: pane.Key{Generation: 2, Partition: 4}, Coarse: true, Progress: 0.25},
	{Ready: true, Crossed: true},
	{Holes: []string{`service="a"`}, Crowded: true, Problem: wire.Errorf(wire.OverBudget, "too many")},
	{},
}

func TestReportsOnSummariesArriveAsSent(t *testing.T) {
	data, err := cbor.Marshal(GenerationReport{Summaries: variedReports})
	require.NoError(t, err)
	var read GenerationReport
	require.NoError(t, wire.Decoder.Unmarshal(data, &read))
	require.Equal(t, variedReports, read.Summaries)
}

func FuzzSummaryReports(f *testing.F) {
	data, _ := variedReports.MarshalBinary()
	f.Add(data)
	f.Add(data[:len(data)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		var read SummaryReports
		_ = read.UnmarshalBinary(data)
		require.LessOrEqual(t, minReportBytes*len(read), len(data))
	})
}
