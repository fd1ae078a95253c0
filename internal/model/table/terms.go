package table

import "math"

// Terms describes what was added into the sums of one time, in all their groups together. The last digits of a
// sum depend on the order of its terms, and this says by how much. The zero value is that of exact sums.
type Terms struct {
	// Negative is the size of the negative terms.
	Negative float32 `cbor:"1,keyasint,omitempty"`
	// Fractions is set if some term was not a whole number.
	Fractions bool `cbor:"2,keyasint,omitempty"`
	// Cancelled is set if some total came to zero on the way. Otherwise a sum of zero had no other terms.
	Cancelled bool `cbor:"3,keyasint,omitempty"`
}

// rounding is the share of the magnitudes summed by which two orders of compensated additions may differ. Each tier rounds once.
const rounding = 0x1p-48

// Join returns the terms of t and o together.
func (t Terms) Join(o Terms) Terms {
	return Terms{t.Negative + o.Negative, t.Fractions || o.Fractions, t.Cancelled || o.Cancelled}
}

// Blur returns how far from v the same sum may lie if its terms are added in another order.
func (t Terms) Blur(v float64) float64 {
	magnitudes := math.Abs(v) + 2*float64(t.Negative)
	if v-v != 0 || v == 0 && !t.Cancelled || !t.Fractions && magnitudes < 1<<52 {
		return 0
	}
	return rounding * magnitudes
}
