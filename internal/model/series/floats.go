package series

// Floats is samples that are not native histograms, in rising order of time. Staleness markers are among them.
type Floats struct {
	T []int64
	V []float64
}

// FloatReader is a chunkenc.Iterator that can give its samples in one call, which is several times quicker.
type FloatReader interface {
	// AppendFloats appends the samples from one time to another, inclusive. The iterator must not have moved, and does not.
	// It reports false unless they are all floats, follow those in out, and make at most so many with them.
	AppendFloats(out Floats, from, to int64, most int) (Floats, bool)
}
