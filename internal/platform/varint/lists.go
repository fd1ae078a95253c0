package varint

import "encoding/binary"

// AppendCount appends what Reader.Count reads.
func AppendCount(out []byte, n int) []byte { return binary.AppendUvarint(out, uint64(n)) }

// AppendBytes appends what Reader.Bytes reads.
func AppendBytes[T ~string | ~[]byte](out []byte, b T) []byte {
	return append(AppendCount(out, len(b)), b...)
}

// ReadString is Reader.Bytes, with a copy of its own.
func ReadString(r *Reader) string { return string(r.Bytes()) }

// AppendList appends a count, and then each item.
func AppendList[T any](out []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	out = AppendCount(out, len(items))
	for _, item := range items {
		out = appendItem(out, item)
	}
	return out
}

// ReadList returns nil for an empty list. It allocates for a long one only as its items prove to be there.
func ReadList[T any](r *Reader, readItem func(*Reader) T) []T {
	n := r.Count()
	if n == 0 {
		return nil
	}
	items := make([]T, 0, min(n, 1024))
	for len(items) < n && !r.Bad {
		items = append(items, readItem(r))
	}
	return items
}
