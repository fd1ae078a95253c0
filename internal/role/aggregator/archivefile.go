package aggregator

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// file is one evaluation of one bundle, so its panes at any one time reflect the same writes. The archive's lock guards it.
type file struct {
	// Valid has the times of the panes that no later write has touched.
	Valid pane.Spans
	// Entered is the Unix millisecond at which its evaluation began.
	Entered int64
	// Unwritten is set until its contents are known. A change meanwhile cuts Valid too.
	Unwritten bool `cbor:",omitempty"`
	Contents  contents
}

// contents says what a file has on the disk, which never changes. There is no Name if all the panes are empty.
type contents struct {
	Name  string `cbor:",omitempty"`
	Size  int64  `cbor:",omitempty"`
	Parts []part
}

// part is where a file has the result of one want. It has no Size if the panes are empty.
type part struct {
	Want     pull.Want
	Offset   int64  `cbor:",omitempty"`
	Size     int64  `cbor:",omitempty"`
	Checksum uint32 `cbor:",omitempty"`
	// Decoded is the memory that the result takes.
	Decoded int64 `cbor:",omitempty"`
}

// writeContents writes the results of wants to a new file. If it fails, a file with the name that it returns may be left.
func writeContents(dir durable.Dir, hold *memory.Hold, wants []pull.Want, results []pull.Result) (c contents, err error) {
	for _, want := range wants {
		c.Parts = append(c.Parts, part{Want: want})
	}
	if !slices.ContainsFunc(results, func(r pull.Result) bool { return !r.Empty() }) {
		return c, nil
	}
	c.Name = fmt.Sprintf("%016x", rand.Uint64())
	err = withFile(dir.Create, c.Name, func(to durable.File) error {
		for i, result := range results {
			if result.Empty() {
				continue
			}
			err := c.Parts[i].write(to, c.Size, hold, result)
			if err != nil {
				return err
			}
			c.Size += c.Parts[i].Size
		}
		return nil
	})
	return c, err
}

// write charges hold meanwhile for the result's code, with room for it to grow.
func (p *part) write(to durable.File, offset int64, hold *memory.Hold, result pull.Result) error {
	p.Offset, p.Decoded = offset, result.Bytes()
	err := hold.Add(2 * p.Decoded)
	if err != nil {
		return err
	}
	defer func() { _ = hold.Add(-2 * p.Decoded) }() // Only growth is refused.
	data, err := pull.ResultList{result}.MarshalBinary()
	if err != nil {
		return err
	}
	p.Size, p.Checksum = int64(len(data)), durable.Checksum(data)
	_, err = to.WriteAt(data, offset)
	return err
}

// read returns the result of a part, which stays charged to hold. It reads nothing else of the file.
func (c contents) read(dir durable.Dir, hold *memory.Hold, p part) (pull.Result, error) {
	if p.Size == 0 {
		return pull.Result{Blank: pane.Spans{p.Want.Span}}, nil
	}
	err := hold.Add(p.Size + p.Decoded)
	if err != nil {
		return pull.Result{}, err
	}
	defer func() { _ = hold.Add(-p.Size) }()
	data := make([]byte, p.Size)
	err = withFile(dir.Open, c.Name, func(from durable.File) error {
		_, err := from.ReadAt(data, p.Offset)
		return err
	})
	if err != nil {
		return pull.Result{}, fmt.Errorf("%w: %w", errDamaged, err)
	}
	var results pull.ResultList
	if durable.Checksum(data) != p.Checksum || results.UnmarshalBinary(data) != nil || len(results) != 1 || results[0].Err != nil {
		return pull.Result{}, fmt.Errorf("%w: %s", errDamaged, c.Name)
	}
	return results[0], nil
}

// withFile opens a file for one use.
func withFile(open func(string) (durable.File, error), name string, use func(durable.File) error) error {
	f, err := open(name)
	if err != nil {
		return err
	}
	if closer, ok := f.(io.Closer); ok {
		defer closer.Close()
	}
	return use(f)
}

// need is the panes of one want that are yet to be found.
type need struct {
	want  pull.Want
	spans pane.Spans
}

func needsOf(wants []pull.Want) []need {
	needs := make([]need, len(wants))
	for i, want := range wants {
		needs[i] = need{want, pane.Spans{want.Span}}
	}
	return needs
}

// offer says that a file's part has a span of the need with some index.
type offer struct {
	need, part int
	span       pane.Span
}

// offers returns what the file has for the needs of one bundle.
//
// It gives a time to all the needs that have a pane then, or to none. That keeps the rule of pull.Bundles.
func (f *file) offers(p *plan.Plan, needs []need) (offers []offer) {
	usable := f.Valid
	for _, n := range needs {
		lacking := n.spans
		for _, held := range f.Contents.Parts {
			if held.isOf(n.want) {
				lacking = lacking.Subtract(pane.Spans{held.Want.Span})
			}
		}
		for _, span := range lacking {
			span.From = n.want.Summary(p).Grid.Next(span.From - 1) // A span begins just after the pane before it.
			usable = usable.Subtract(pane.Set(span))
		}
	}
	for i, n := range needs {
		var snapped []pane.Span
		for _, span := range usable {
			snapped = append(snapped, p.Summary(n.want.Key).Grid.Snap(span))
		}
		open := pane.Set(snapped...).Intersect(n.spans)
		for j, held := range f.Contents.Parts {
			if !held.isOf(n.want) {
				continue
			}
			for _, span := range open.Intersect(pane.Spans{held.Want.Span}) {
				offers = append(offers, offer{need: i, part: j, span: span})
			}
			open = open.Subtract(pane.Spans{held.Want.Span})
		}
	}
	return offers
}

func (p part) isOf(want pull.Want) bool {
	return p.Want.Key == want.Key && p.Want.Coarse == want.Coarse
}

// accept takes some offers out of needs.
func accept(needs []need, offers []offer) {
	for _, o := range offers {
		needs[o.need].spans = needs[o.need].spans.Subtract(pane.Spans{o.span})
	}
}
