package replica

// largest finds the two largest values in a window of time that only moves on. The zero value is empty.
type largest struct {
	// kept has, in order of time, the values that fewer than two later ones have reached.
	kept []ranked
}

type ranked struct {
	t, value int64
	// reached is set once a later value is as large.
	reached bool
}

func (l *largest) add(t, value int64) {
	kept := l.kept[:0]
	for _, old := range l.kept {
		if old.value > value || !old.reached {
			old.reached = old.reached || old.value <= value
			kept = append(kept, old)
		}
	}
	l.kept = append(kept, ranked{t: t, value: value})
}

// since forgets the values from before a time, and returns the two largest of the rest. One that is lacking is 0.
func (l *largest) since(t int64) (first, second int64) {
	for len(l.kept) > 0 && l.kept[0].t < t {
		l.kept = l.kept[1:]
	}
	for i, r := range l.kept {
		switch {
		case i == 0 || r.value > first:
			first, second = r.value, first
		case i == 1 || r.value > second:
			second = r.value
		}
	}
	return first, second
}
