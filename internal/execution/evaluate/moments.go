package evaluate

import "math"

// moments describe floats for their variance and their trend. Times, in seconds, and values are measured from
// those of the first, and products from the means, so a large level with a small spread cancels nothing.
type moments struct {
	first        point
	n            float64
	meanT, meanV float64
	// These are sums of products of the distances from the means.
	tt, tv, vv float64
	// varies is set unless all the floats are equal and finite.
	varies bool
}

type momentsFolder struct{}

func (f momentsFolder) of(t []int64, v []float64) moments {
	if half := len(v) / 2; half > 128 { // the rounding error of a plain sum grows with its length
		return f.join(f.of(t[:half], v[:half]), f.of(t[half:], v[half:]))
	}
	m := moments{first: point{t[0], v[0]}, n: float64(len(v))}
	for i, x := range v {
		m.meanT, m.meanV, m.varies = m.meanT+float64(t[i]-t[0]), m.meanV+(x-v[0]), m.varies || x-v[0] != 0
	}
	m.meanT, m.meanV = m.meanT/m.n*1e-3, m.meanV/m.n
	for i, x := range v {
		dt, dv := float64(t[i]-t[0])*1e-3-m.meanT, x-v[0]-m.meanV
		m.tt, m.tv, m.vv = m.tt+dt*dt, m.tv+dt*dv, m.vv+dv*dv
	}
	return m
}

// join is the pairwise update of Chan, Golub and LeVeque.
func (momentsFolder) join(a, b moments) moments {
	dt, dv := float64(b.first.t-a.first.t)*1e-3+(b.meanT-a.meanT), (b.first.v-a.first.v)+(b.meanV-a.meanV)
	share := b.n / (a.n + b.n)
	weight := a.n * share
	a.tt, a.tv, a.vv = a.tt+b.tt+weight*dt*dt, a.tv+b.tv+weight*dt*dv, a.vv+b.vv+weight*dv*dv
	a.n, a.meanT, a.meanV = a.n+b.n, a.meanT+share*dt, a.meanV+share*dv
	a.varies = a.varies || b.varies || a.first.v != b.first.v
	return a
}

func condenseMoments(w *window) gist { return describe(w, momentsFolder{}, w.lo, w.hi) }

// size is about the magnitude of the values.
func (m *moments) size() float64 { return math.Abs(m.first.v+m.meanV) + math.Sqrt(m.vv/m.n) }

func (w *window) variance() (float64, bool) {
	if w.short() {
		return w.decline()
	}
	m := w.moments.at(w, momentsFolder{})
	variance := m.vv / m.n
	if math.IsInf(variance, 0) { // of an infinite float
		return math.NaN(), true
	}
	w.slack = rounding * m.size() * math.Sqrt(variance)
	return variance, true
}

func (w *window) deviation() (float64, bool) {
	variance, ok := w.variance()
	deviation := math.Sqrt(variance)
	if deviation > 0 {
		w.slack /= deviation
	}
	return deviation, ok
}

// trend returns the least-squares line through two floats or more, with its value at the time origin,
// and sets the slack of its slope.
func (w *window) trend(origin int64) (slope, intercept, distance float64) {
	m := w.moments.at(w, momentsFolder{})
	if !m.varies {
		return 0, m.first.v, 0
	}
	// Prometheus sums products of times from the origin, and then cancels most of each sum.
	distance = seconds(origin-m.first.t) - m.meanT
	squares := m.tt + m.n*distance*distance
	slope = m.tv / m.tt
	if math.IsInf(slope, 0) { // of an infinite float
		slope = math.NaN()
	}
	w.slack = rounding * (m.size()*math.Sqrt(m.n*squares) + math.Abs(slope)*squares) / m.tt
	// For a few floats far from the origin, its result is mostly rounding error, and has to be the same error.
	w.declined = squares > 1e6*m.tt
	return slope, m.first.v + m.meanV + slope*distance, math.Abs(distance) + math.Sqrt(m.tt/m.n)
}

func (w *window) derivative() (float64, bool) {
	if w.short() {
		return w.decline()
	}
	slope, _, _ := w.trend(w.run.T[w.lo])
	return slope, true
}

func (w *window) prediction() (float64, bool) {
	w.nearEdge = true
	if w.short() {
		return w.decline()
	}
	slope, intercept, distance := w.trend(w.end + w.offset)
	w.slack *= distance + math.Abs(w.parameters[0])
	return slope*w.parameters[0] + intercept, true
}

// smoothing is Holt's linear method, with the factors of the level and of the trend.
type smoothing struct{ level, trend float64 }

// smoothed describes floats for smoothing. Each float maps the level and the trend to new ones, linearly.
type smoothed struct {
	n             int
	first, second float64
	// rest is the map of all floats but the first.
	rest affine
	// size is the greatest magnitude.
	size float64
}

// affine has a row for the level and one for the trend. Each holds the weights of the two, and a constant.
type affine [2][3]float64

func (a affine) then(b affine) (c affine) {
	for i, row := range b {
		c[i] = [3]float64{row[0]*a[0][0] + row[1]*a[1][0], row[0]*a[0][1] + row[1]*a[1][1], row[0]*a[0][2] + row[1]*a[1][2] + row[2]}
		// The weights of old floats fade, and arithmetic on subnormal numbers is very slow.
		if math.Abs(c[i][0])+math.Abs(c[i][1]) < 1e-100 {
			c[i][0], c[i][1] = 0, 0
		}
	}
	return c
}

func (f smoothing) of(_ []int64, v []float64) smoothed {
	one := func(x float64) smoothed {
		return smoothed{n: 1, first: x, rest: affine{{1}, {0, 1}}, size: math.Abs(x)}
	}
	s := one(v[0])
	for _, x := range v[1:] {
		s = f.join(s, one(x))
	}
	return s
}

func (f smoothing) join(a, b smoothed) smoothed {
	if a.n == 1 {
		a.second = b.first
	}
	keep, both := 1-f.level, f.level*f.trend
	a.rest = a.rest.then(affine{{keep, keep, f.level * b.first}, {-both, 1 - both, both * b.first}})
	if b.n > 1 {
		a.rest = a.rest.then(b.rest)
	}
	a.n, a.size = a.n+b.n, max(a.size, b.size)
	return a
}

func (w *window) smoothing() smoothing { return smoothing{w.parameters[0], w.parameters[1]} }

func condenseSmoothed(w *window) gist { return describe(w, w.smoothing(), w.lo, w.hi) }

func (w *window) smooth() (float64, bool) {
	if w.short() {
		return w.decline()
	}
	s := w.smoothed.at(w, w.smoothing())
	if math.IsInf(s.size, 0) { // whether the result is infinite or NaN depends on the order of the arithmetic
		return w.decline()
	}
	// The rounding of a step fades with its weight, so only that of the last steps adds up.
	f := w.smoothing()
	w.slack = rounding * s.size * min(float64(s.n), 1/(f.level*f.trend))
	return s.rest[0][0]*s.first + s.rest[0][1]*(s.second-s.first) + s.rest[0][2], true
}
