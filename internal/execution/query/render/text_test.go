package render

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/table"
)

func example() *Text {
	none := table.Absent()
	t := &table.Table{
		Times:  []int64{1000, 2000, 3500},
		Series: []labels.Labels{labels.EmptyLabels(), labels.FromStrings("a", `"`), labels.FromStrings("a", "x", "b", "y"), labels.FromStrings("never", "x")},
		Values: [][]float64{{none, 1, 2}, {none, 3}, {4, none, 0.5, none}},
	}
	rows := []int32{0, 1, 2, 3}
	return Join([]*Chunk{NewChunk(t, rows, 0, 1), NewChunk(t, rows, 1, 2), NewChunk(t, rows, 2, 3)}, false)
}

func array(t *Text) []byte {
	var series [][]byte
	for i := range t.Len() {
		series = append(series, t.AppendSeries(nil, i))
	}
	return append(append([]byte("["), bytes.Join(series, []byte(","))...), ']')
}

func TestTextIsTheSameAfterTravel(t *testing.T) {
	const want = `[{"metric":{},"values":[[3.500,"4"]]},{"metric":{"a":"\""},"values":[[1,"1"],[2,"3"]]},` +
		`{"metric":{"a":"x","b":"y"},"values":[[1,"2"],[3.500,"0.5"]]}]`
	sent, err := example().AppendBinary(nil)
	require.NoError(t, err)
	received, err := Decode(sent, false)
	require.NoError(t, err)
	for _, text := range []*Text{example(), received} {
		require.Equal(t, want, string(array(text)))
		for n := 3; n >= 0; n-- {
			text.Truncate(n)
			require.True(t, json.Valid(array(text)))
			require.Len(t, array(text), text.Size())
		}
	}
}

func FuzzDecode(f *testing.F) {
	sent, _ := example().AppendBinary(nil)
	f.Add(sent)
	f.Add(sent[:len(sent)-1])
	f.Add(make([]byte, 8))
	f.Fuzz(func(t *testing.T, data []byte) {
		if text, err := Decode(bytes.Clone(data), false); err == nil {
			require.Len(t, array(text), text.Size())
			again, err := text.AppendBinary(nil)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, again))
		}
	})
}
