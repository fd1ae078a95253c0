package table

// Rows is a set of row numbers, one bit each, lowest first. Nil is the empty set.
type Rows []byte

// Has reports whether row is in the set.
func (r Rows) Has(row int) bool { return row>>3 < len(r) && r[row>>3]&(1<<(row&7)) != 0 }

// Add puts row in the set.
func (r *Rows) Add(row int) {
	for row>>3 >= len(*r) {
		*r = append(*r, 0)
	}
	(*r)[row>>3] |= 1 << (row & 7)
}
