package controller

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

func TestANameStaysWithItsMachineAndAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		name := func(onDisk, url string, hardware ...string) string {
			return ask(c, controlapi.Enrol, controlapi.EnrolRequest{Agent: "a", Member: onDisk, URL: url, Machine: &plan.Machine{Hardware: hardware}}).Member
		}
		require.Equal(t, "a", name("", "here", "01"))
		require.Equal(t, "a", name("a", "here", "01", "02"), "a card was added")
		require.Equal(t, "a", name("", "here", "02"), "the disk was emptied")
		require.Equal(t, "a~2", name("a", "there", "02"), "a copy of the folder, at another address")
		require.Equal(t, "a~3", name("a", "here", "03"), "a clone that has the same host name")
		require.Equal(t, "a~3", name("a", "here", "03"), "its request came twice")
		require.Equal(t, "a~4", name("", "here", "04"), "a clone without the folder")
	})
}
