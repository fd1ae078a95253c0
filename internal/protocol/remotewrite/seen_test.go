package remotewrite

import (
	"fmt"
	"slices"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

func FuzzEarlierRequestsChangeNoLaterOne(f *testing.F) {
	field := func(number protowire.Number, parts ...[]byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
	}
	label := func(name, value string) []byte { return field(1, field(1, []byte(name)), field(2, []byte(value))) }
	name, sample := label("__name__", "a"), field(2)
	f.Add(field(1, name, sample), field(1, name, sample, label("after", "the sample")), false)
	f.Add(field(1, name, sample), field(1, name, field(4, []byte{0xff})), false)
	second := func(pairs ...string) []byte {
		message, err := snappy.Decode(nil, body(f, typeV2, sent{pairs: append(pairs, "__name__", "a"), samples: []series.Sample{{T: now}}}))
		require.NoError(f, err)
		return message
	}
	f.Add(second("ab", "c"), second("a", "bc"), true)

	f.Fuzz(func(t *testing.T, earlier, later []byte, isV2 bool) {
		outcome := func(message []byte, limits Limits) string {
			b, err := decode(message, map[bool]*version{false: v1, true: v2}[isV2], limits, func(int) bool { return true })
			for i := range b.problems {
				b.problems[i].series = "" // Labels from seenLabels are named in sorted order.
			}
			return fmt.Sprintf("%x %v %v", Encode(b.series), b.problems, err)
		}
		limits := Limits{}.withDefaults()
		want := outcome(later, limits)
		limits.seen = &seenLabels{maxBytes: 1 << 20}
		outcome(earlier, limits)
		require.Equal(t, want, outcome(later, limits))
		require.Equal(t, want, outcome(later, limits))
	})
}
