package certs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASecondHolderOfAFormerKeyIsNamedBesideTheRightfulOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callers refusedCallers
		both := func() {
			callers.note(Refused{Agent: "web", Why: "ended"})
			callers.noteAccepted("web")
			time.Sleep(time.Second)
		}
		both()
		require.Empty(t, callers.first(), "a call was under way as the agent changed its certificate")
		for range 10 {
			both()
		}
		require.Len(t, callers.first(), 1)
		time.Sleep(refusedAgainWithin)
		require.Empty(t, callers.first())
	})
}
