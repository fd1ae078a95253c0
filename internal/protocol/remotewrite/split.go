package remotewrite

import "google.golang.org/protobuf/encoding/protowire"

// pieces is a decodePieces. Any fields of a message make a message too, once that has the symbols of version 2.0.
func (v *version) pieces(message []byte, limits Limits, hold func(int) bool, use func(*batch) error) error {
	var piece []byte
	err := v.eachField(message, func(isSymbol bool, field []byte) error {
		if !isSymbol {
			return nil
		}
		if !hold(len(piece) + len(field)) {
			return errBusy
		}
		piece = append(piece, field...)
		return nil
	})
	if err != nil {
		return err
	}
	symbols, fields := len(piece), 0
	flush := func() error {
		b, err := decode(piece, v, limits, func(bytes int) bool { return hold(len(piece) + bytes) })
		if err != nil {
			return err
		}
		piece, fields = piece[:symbols], 0
		return use(b)
	}
	err = v.eachField(message, func(isSymbol bool, field []byte) error {
		if isSymbol {
			return nil
		}
		if !hold(len(piece) + len(field)) {
			return errBusy
		}
		piece = append(piece, field...)
		fields++
		if fields < pieceSeries && len(piece)-symbols < pieceBytes {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// eachField visits the fields of a message, each with its tag.
func (v *version) eachField(message []byte, visit func(isSymbol bool, field []byte) error) error {
	for len(message) > 0 {
		number, _, length := protowire.ConsumeField(message)
		if length < 0 {
			return v.malformed(protowire.ParseError(length))
		}
		err := visit(v == v2 && number == v2SymbolsField, message[:length])
		if err != nil {
			return err
		}
		message = message[length:]
	}
	return nil
}
