package rules

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestAClaimThatIsTakenUpAgainSendsReadersBack(t *testing.T) {
	const s = "host=s"
	w := newWorld(t)
	roster := func() plan.Position { return w.Catalog().Position }
	unseen := func(roster plan.Position) plan.Position {
		since, _ := w.enrolment(s).Claims[0].UnseenAfter(roster)
		return since
	}
	w.claim("a", 10, s)
	w.release("a", 20, s)
	released := roster()
	require.Zero(t, unseen(released))

	w.claim("a", 30, s)
	require.EqualValues(t, 30, unseen(released), "it may have passed the member's next markers, and asked another agent for those panes")
	require.Zero(t, unseen(roster()))

	w.release("a", 40, s)
	releasedAgain := roster()
	w.claim("a", 50, s)
	require.EqualValues(t, 50, unseen(releasedAgain))
	require.EqualValues(t, 10, unseen(released), "a reader that has missed both")
}
