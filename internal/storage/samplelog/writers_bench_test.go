package samplelog

import (
	"fmt"
	"testing"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// BenchmarkRecall is what one agent's start costs the owner of a log of 10,000 sources, which has 1,000 agents.
func BenchmarkRecall(b *testing.B) {
	s := &Snapshot{state: &state{}}
	for i := range 10_000 {
		src := newSource(plan.Source(fmt.Sprint("host=", i)), home{})
		src.note(objectlog.RecordID{Seq: uint64(i + 1), Time: 1000}, agent(fmt.Sprint(i%1000)), entry{written: pane.OfAll(pane.Span{To: 1})})
		s.state.put(src)
	}
	for b.Loop() {
		if len(s.WrittenBy("7", 0, pane.Spans{{To: 2000}})) != 10 {
			b.Fatal("the recall has missed a source")
		}
	}
}
