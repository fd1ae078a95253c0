package pull

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

var variedWants = Wants{
	{Key: pane.Key{Generation: 7, Summary: 20_000}, Span: pane.Span{From: math.MinInt64, To: math.MaxInt64}},
	{Key: pane.Key{Generation: 7, Summary: 3, Partition: 16}, Span: pane.Span{From: 1, To: 60_000}, Coarse: true},
	{Key: pane.Key{Generation: 7, Summary: 3}, Span: pane.Span{From: 1, To: 60_000}},
	{},
}

func recoded(t *testing.T, wants Wants) (read Wants, size int) {
	data, err := wants.MarshalBinary()
	require.NoError(t, err)
	require.NoError(t, read.UnmarshalBinary(data))
	return read, len(data)
}

func TestWantsOfOneSpanTakeTwoBytesEach(t *testing.T) {
	wants := variedWants
	for n := range 1000 {
		wants = append(wants, Want{Key: pane.Key{Generation: 7, Summary: 3 * n}, Span: pane.Span{From: 1 << 40, To: 1 << 41}})
	}
	read, size := recoded(t, wants)
	require.Equal(t, wants, read)
	require.Less(t, size, 2100)
}

func FuzzWants(f *testing.F) {
	data, _ := variedWants.MarshalBinary()
	f.Add(data)
	f.Add(data[:len(data)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		var wants Wants
		if wants.UnmarshalBinary(data) == nil {
			again, _ := recoded(t, wants)
			require.Equal(t, wants, again)
		}
	})
}
