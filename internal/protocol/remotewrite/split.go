package remotewrite

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
)

// splitMessage is the fields of a message. Any of them make a message too, once that has the symbols of version 2.0.
type splitMessage struct {
	version *version
	limits  Limits
	bytes   int
	hold    func(bytes int) bool

	symbols          []byte
	series, families []rawField
}

// rawField is a field with its tag. source is the hash of a series' source.
type rawField struct {
	bytes  []byte
	source uint64
}

const rawFieldBytes = 32

// pieces is a decodePieces. The series of a source come in a row, in the order in which they were sent.
func (v *version) pieces(message []byte, limits Limits, hold func(int) bool, use func(*batch) error) error {
	m := &splitMessage{version: v, limits: limits, bytes: len(message), hold: hold}
	err := m.split(message)
	if err == nil && limits.Source != nil {
		err = m.sortBySource()
	}
	for _, fields := range [][]rawField{m.series, m.families} {
		if err == nil {
			err = m.decode(fields, func(b *batch, _ []rawField) error { return use(b) })
		}
	}
	return err
}

// holdBeside asks for so many bytes beside the lists, of which there is only one copy.
func (m *splitMessage) holdBeside(bytes int) bool {
	return m.hold(bytes + len(m.symbols) + rawFieldBytes*(len(m.series)+len(m.families))/writeCopies)
}

func (m *splitMessage) split(message []byte) error {
	for len(message) > 0 {
		number, _, length := protowire.ConsumeField(message)
		switch {
		case length < 0:
			return m.version.malformed(protowire.ParseError(length))
		case len(m.series)+len(m.families) > m.limits.Series:
			return tooLarge("series", m.limits.Series)
		case !m.holdBeside(length):
			return errBusy
		case m.version == v2 && number == v2SymbolsField:
			m.symbols = append(m.symbols, message[:length]...)
		case number == m.version.series:
			m.series = append(m.series, rawField{bytes: message[:length]})
		case number == v1MetadataField || number == v1.series || number == v2.series: // The decoder refuses those of the other version.
			m.families = append(m.families, rawField{bytes: message[:length]})
		}
		message = message[length:]
	}
	return nil
}

func (m *splitMessage) sortBySource() error {
	err := m.decode(m.series, func(b *batch, fields []rawField) error {
		for i, one := range b.series {
			fields[b.origin[i]].source = xxhash.Sum64String(string(m.limits.Source(one.Labels)))
		}
		return nil
	})
	slices.SortStableFunc(m.series, func(a, b rawField) int { return cmp.Compare(a.source, b.source) })
	return err
}

// decode calls use with each piece of some fields, and the fields that it was made of.
func (m *splitMessage) decode(fields []rawField, use func(*batch, []rawField) error) error {
	piece := m.symbols
	mostFields, mostBytes := max(pieceSeries, len(fields)/usualPieces), max(pieceBytes, m.bytes/usualPieces)
	for len(fields) > 0 {
		piece = piece[:len(m.symbols)]
		count := 0
		for count < min(len(fields), mostFields) && len(piece)-len(m.symbols) < mostBytes {
			piece = append(piece, fields[count].bytes...)
			count++
		}
		b, err := decode(piece, m.version, m.limits, func(bytes int) bool { return m.holdBeside(len(piece)/writeCopies + bytes) })
		if err == nil {
			err = use(b, fields[:count])
		}
		if err != nil {
			return err
		}
		fields = fields[count:]
	}
	return nil
}
