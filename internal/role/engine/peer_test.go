package engine

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func FuzzReadReply(f *testing.F) {
	times, series := []int64{0, 15_000}, []labels.Labels{labels.FromStrings("a", "1"), labels.EmptyLabels()}
	columns := [][]float64{{1, 2}, {3}}
	seed := func(reply readReply, valid bool) {
		_, err := reply.table(plan.Quantile, times)
		require.Equal(f, valid, err == nil, "%+v", reply)
		data, err := cbor.Marshal(reply)
		require.NoError(f, err)
		f.Add(data)
	}
	seed(newReadReply(&table.Table{Series: series, Values: columns, Low: columns, High: columns}), true)
	seed(newReadReply(&table.Table{Series: series, Values: columns, Histograms: [][]*histogram.FloatHistogram{nil, {nil, {Count: 1}}}}), true)
	seed(newReadReply(&table.Table{Series: series[:1], Values: columns}), false)
	seed(newReadReply(&table.Table{Series: series, Values: columns[:1]}), false)
	seed(newReadReply(&table.Table{Series: series, Values: columns, Low: columns}), false)
	seed(readReply{Series: [][]string{{"a"}}, Values: [][]byte{nil, nil}}, false)
	f.Fuzz(func(t *testing.T, data []byte) {
		var reply readReply
		if wire.Decoder.Unmarshal(data, &reply) != nil {
			return
		}
		read, err := reply.table(plan.Quantile, times)
		if err != nil {
			require.True(t, wire.Is(err, wire.Invalid))
			return
		}
		// It is indexed as a query does.
		for i := range times {
			for row := range read.Values[i] {
				_ = read.Series[row].String()
				if read.Low != nil {
					_, _ = read.Low[i][row], read.High[i][row]
				}
			}
			if read.Histograms != nil {
				require.LessOrEqual(t, len(read.Histograms[i]), len(read.Series))
			}
		}
	})
}
