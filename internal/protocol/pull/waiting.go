package pull

import (
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// waitingWantBytes is about what a want takes while one child is asked for it: its entry in that child's cache, and its copies and results on the way.
const waitingWantBytes = 512

// waitingWants charges the wants that one gather has put to its children. When agents are down, those of all wait for stand-ins.
type waitingWants struct {
	hold *memory.Hold
	// asked counts the children that have entered, less those taken from answered.
	asked    int
	answered chan struct{}
}

func newWaitingWants(hold *memory.Hold, children int) *waitingWants {
	return &waitingWants{hold: hold, answered: make(chan struct{}, children)}
}

// enter charges one child's wants. If there is no room, it waits for earlier children to leave. One goroutine calls it.
func (w *waitingWants) enter(wants int) (leave func(), refusal *wire.Error) {
	bytes := waitingWantBytes * int64(wants)
	for w.hold.Add(bytes) != nil {
		if w.asked == 0 {
			return nil, wire.Errorf(wire.NoRoom, "there is no room just now to ask for %d summaries", wants)
		}
		<-w.answered
		w.asked--
	}
	w.asked++
	return func() {
		_ = w.hold.Add(-bytes) // Giving back never fails.
		w.answered <- struct{}{}
	}, nil
}
