package varint

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzFieldsComeBackAndEveryCutIsBad(f *testing.F) {
	f.Add(uint64(0), int64(0), []byte{}, 0.0)
	f.Add(uint64(math.MaxUint64), int64(math.MinInt64), []byte("text"), math.Inf(-1))
	f.Fuzz(func(t *testing.T, u uint64, i int64, text []byte, x float64) {
		b := binary.AppendVarint(binary.AppendUvarint(nil, u), i)
		b = append(binary.AppendUvarint(b, uint64(len(text))), text...)
		b = append(binary.LittleEndian.AppendUint64(b, math.Float64bits(x)), 7)
		r := Reader{Rest: b}
		require.Equal(t, u, r.Uint())
		require.Equal(t, i, r.Int())
		require.Equal(t, string(text), string(r.Bytes()))
		require.Equal(t, math.Float64bits(x), math.Float64bits(r.Float()))
		require.False(t, r.Done())
		require.Equal(t, byte(7), r.Byte())
		require.True(t, r.Done())
		for cut := range b {
			r := Reader{Rest: b[:cut]}
			_, _, _, _ = r.Uint(), r.Int(), r.Bytes(), r.Float()
			require.Zero(t, r.Byte())
			require.Equal(t, Reader{Bad: true}, r)
		}
	})
}

func TestANumberPastItsLimitIsBad(t *testing.T) {
	for limit, bad := range map[int]bool{-1: true, 4: true, 5: false} {
		r := Reader{Rest: []byte{5}}
		r.UpTo(limit)
		require.Equal(t, bad, r.Bad, limit)
	}
}
