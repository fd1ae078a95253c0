package disk

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

func randomWrite(r *rand.Rand) (all []series.Series) {
	for _, n := range r.Perm(30)[:r.IntN(30)] {
		s := series.Series{Labels: labels.FromStrings("__name__", "x", "n", fmt.Sprint(n))}
		for i := range r.Int64N(3) {
			sample := series.Sample{T: 1000*i + r.Int64N(1000), F: math.Float64frombits(r.Uint64() | r.Uint64N(2)*0x7ff<<52)}
			if r.IntN(10) == 0 {
				sample.F, sample.H = 0, &histogram.FloatHistogram{Sum: 1}
			}
			s.Samples = append(s.Samples, sample)
		}
		all = append(all, s)
	}
	return all
}

func TestARecordsSeriesAreReadBackByTheirNumbers(t *testing.T) {
	describe := func(all []series.Series) (lines []string) {
		for _, s := range all {
			for _, sample := range s.Samples {
				lines = append(lines, fmt.Sprint(s.Labels, sample.T, math.Float64bits(sample.F), sample.H != nil))
			}
		}
		return lines
	}
	for _, room := range []int64{walSeriesBytes, 10 * numberBytes} {
		r, writer, reader := rand.New(rand.NewPCG(1, 1)), walSeries{room: room}, walSeries{}
		numbered := 0
		for range 100 {
			var record walRecord
			written := randomWrite(r)
			writer.encode(&record, written)
			read, err := reader.decode(record)
			require.NoError(t, err)
			require.ElementsMatch(t, describe(written), describe(read))
			numbered += len(record.Values)
		}
		require.Positive(t, numbered)
	}
}

func FuzzWALValues(f *testing.F) {
	writer := walSeries{room: walSeriesBytes}
	var first, second walRecord
	written := randomWrite(rand.New(rand.NewPCG(1, 1)))
	writer.encode(&first, written)
	writer.encode(&second, written)
	f.Add(second.Values)
	f.Fuzz(func(t *testing.T, values []byte) {
		var reader walSeries
		_, err := reader.decode(first)
		require.NoError(t, err)
		read, _ := reader.decode(walRecord{Series: second.Series, Values: values})
		require.LessOrEqual(t, countSamples(read), len(values)+countSamples(written))
	})
}

func countSamples(all []series.Series) (samples int) {
	for _, s := range all {
		samples += len(s.Samples)
	}
	return samples
}
