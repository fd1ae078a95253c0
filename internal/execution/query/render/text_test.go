package render

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/table"
)

func example(last float64) *Text {
	none := table.Absent()
	t := &table.Table{
		Times:  []int64{1000, 2000, 3500},
		Series: []labels.Labels{labels.EmptyLabels(), labels.FromStrings("a", `"`), labels.FromStrings("a", "x", "b", "y"), labels.FromStrings("never", "x")},
		Values: [][]float64{{none, 1, 2}, {none, 3}, {4, none, last, none}},
	}
	rows := []int32{0, 1, 2, 3}
	older, _ := NewChunk(t, rows, 0, 2, 0)
	newer, _ := NewChunk(t, rows, 2, 3, 0)
	return Join([]*Chunk{older, newer}, false)
}

func array(t *Text) []byte {
	var series [][]byte
	for i := range t.Len() {
		series = append(series, t.AppendSeries(nil, i))
	}
	return append(append([]byte("["), bytes.Join(series, []byte(","))...), ']')
}

func send(t testing.TB, text, held *Text) (outline *Outline, parcels []Parcel) {
	var mu sync.Mutex
	outline, err := NewSender(held.Tags(), func(p Parcel) error {
		mu.Lock()
		defer mu.Unlock()
		parcels = append(parcels, p)
		return nil
	}).Finish(text)
	require.NoError(t, err)
	return outline, parcels
}

func travel(t *testing.T, text, held *Text) (received *Text, chunksSent int) {
	outline, parcels := send(t, text, held)
	received, err := outline.Fill(parcels, held, false)
	require.NoError(t, err)
	return received, len(parcels)
}

func TestTextIsTheSameAfterTravel(t *testing.T) {
	const want = `[{"metric":{},"values":[[3.500,"4"]]},{"metric":{"a":"\""},"values":[[1,"1"],[2,"3"]]},` +
		`{"metric":{"a":"x","b":"y"},"values":[[1,"2"],[3.500,"0.5"]]}]`
	earlier, sent := travel(t, example(7), nil)
	require.Equal(t, 2, sent)
	received, sent := travel(t, example(0.5), earlier)
	require.Equal(t, 1, sent, "only what changed is sent again")
	for _, text := range []*Text{example(0.5), received} {
		require.Equal(t, want, string(array(text)))
		for n := 3; n >= 0; n-- {
			text.Truncate(n)
			require.True(t, json.Valid(array(text)))
		}
	}
}

// oneSeries renders values as a chunk, and parses them again.
func oneSeries(t *testing.T, values []float64, tolerance float64) (back []float64, rounded float64) {
	in := &table.Table{Series: []labels.Labels{labels.EmptyLabels()}}
	for i, v := range values {
		in.Times, in.Values = append(in.Times, int64(i)*1000), append(in.Values, []float64{v})
	}
	c, rounded := NewChunk(in, []int32{0}, 0, len(values), tolerance)
	text, _ := travel(t, Join([]*Chunk{c}, false), nil)
	for _, p := range text.Matrix()[0].Floats {
		back = append(back, p.F)
	}
	return back, rounded
}

func TestRoundingKeepsItsBoundAndWholeNumbers(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 400 {
		tolerance, level, spread := math.Pow(10, -2-9*random.Float64()*random.Float64()), math.Exp(8*random.NormFloat64()), math.Exp(-8*random.Float64()+1)
		values := []float64{0, math.Inf(1), math.Inf(-1), math.MaxFloat64, -1.2345678901234567e-6, 5e-324, 1<<52 - 0.5}[:random.IntN(8)*random.IntN(2)]
		for range 400 {
			v := level * (1 + spread*random.NormFloat64())
			values = append(values, []float64{v, v, math.Round(v), math.Round(v*200) / 200}[random.IntN(4)])
		}
		back, rounded := oneSeries(t, values, tolerance)
		require.LessOrEqual(t, rounded, tolerance)
		for i, v := range values {
			if back[i] != v && (v == math.Round(v) || math.Abs(back[i]-v) > min(0.5, rounded*math.Abs(v)*(1+1e-15))) {
				t.Fatalf("%v became %v, with a stated error of %v", v, back[i], rounded)
			}
		}
	}
}

func TestRoundingKeepsTheShapeOfASeries(t *testing.T) {
	for _, c := range []struct{ values, want []float64 }{
		{[]float64{0.81041, 1.48751, -0.23012, 1234.56}, []float64{0.81, 1.49, -0.23, 1235}},
		{[]float64{0.999123, 0.999871, 0.999546}, []float64{0.99912, 0.99988, 0.99954}},
		{[]float64{0.1 + 0.2, 1.0 / 3 * 0.9, 0.30000000000000004}, []float64{0.3, 0.3, 0.3}},
	} {
		back, _ := oneSeries(t, c.values, 0.005)
		require.Equal(t, c.want, back)
	}
	back, rounded := oneSeries(t, []float64{math.NaN(), 123456789, 0.25}, 0.005)
	require.Equal(t, "NaN 123456789 0.25", string(AppendFloat(nil, back[0]))+" "+strconv.Itoa(int(back[1]))+" "+string(AppendFloat(nil, back[2])))
	require.Zero(t, rounded, "an answer in which nothing moved stays exact")
}

func FuzzParcel(f *testing.F) {
	for _, c := range example(1).chunks {
		f.Add(c.text, 3, []byte{0, 3})
	}
	f.Fuzz(func(t *testing.T, text []byte, series int, lacking []byte) {
		held := example(2)
		o := Outline{Series: series, Chunks: []Tag{held.Tags()[0], (&Chunk{text: text}).Tag()}}
		for _, i := range lacking {
			o.Lacking = append(o.Lacking, int(i))
		}
		if text, err := o.Fill([]Parcel{{Text: text}}, held, false); err == nil {
			again, _ := travel(t, text, nil)
			require.Equal(t, array(text), array(again))
		}
	})
}

func TestADamagedTextIsRefused(t *testing.T) {
	for _, damage := range []func(*Outline, []Parcel){
		func(_ *Outline, p []Parcel) { p[0].Text = bytes.Replace(p[0].Text, []byte("x"), []byte("z"), 1) },
		func(_ *Outline, p []Parcel) { p[1] = p[0] },
		func(_ *Outline, p []Parcel) { p[1].Text = p[1].Text[:len(p[1].Text)-1] },
		func(o *Outline, _ []Parcel) { o.Chunks = o.Chunks[:1] },
		func(o *Outline, _ []Parcel) { o.Series-- },
		func(o *Outline, _ []Parcel) { o.Lacking = []int{0, 1} },
	} {
		outline, parcels := send(t, example(1), nil)
		damage(outline, parcels)
		_, err := outline.Fill(parcels, nil, false)
		require.ErrorIs(t, err, errBadChunk)
	}
}
