package summary

import (
	"encoding/binary"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// formerVersion is the newest that 3e0808c reads.
const formerVersion = 3

// Former returns a copy of b that is encoded for a node of 3e0808c. It holds what an aggregator of that release
// would have sent, and leaves undecided what that version cannot say.
func (b *Block) Former() *Block {
	former := *b
	former.former, former.panes = true, slices.Clone(b.panes)
	for i, p := range former.panes {
		former.panes[i] = p.former(b.kind)
	}
	return &former
}

func (p Pane) former(kind plan.Kind) Pane {
	cells := p.cells
	if p.terms = (table.Terms{}); kind == plan.Increase {
		p.cells = nil
	}
	for key, payload := range (&Mapping{Identity: true}).cells(cells) {
		if kind == plan.Sum && isOpen(payload) {
			return Pane{undecided: true}
		} else if kind != plan.Increase {
			continue
		}
		if header, at := uvarintAt(payload, 0); header&hasVariant != 0 {
			if Variant(binary.LittleEndian.Uint32(payload[at:])) == severalVariants {
				header |= hasBad
			}
			payload = append(binary.AppendUvarint(nil, header&^hasVariant), payload[at+variantBytes:]...)
		}
		p.cells = appendCell(p.cells, key, payload)
	}
	return p
}
