package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

type groups = []controlapi.Group

func withMembers(t *testing.T, story func(*testing.T, *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		ask(c, controlapi.Enrol, claiming("a"))
		ask(c, controlapi.Enrol, claiming("b"))
		story(t, c)
	})
}

func (c *cluster) take(member string, take ...controlapi.Group) controlapi.LeaseReply {
	return ask(c, controlapi.Lease, controlapi.LeaseRequest{Agent: member, Member: member, Take: take})
}

func TestALeaseEndsAfterTwoMinutesWithoutARenewalOrAMarker(t *testing.T) {
	withMembers(t, func(t *testing.T, c *cluster) {
		require.Equal(t, groups{1, 2}, c.take("a", 2, 1).Held)
		require.True(t, ask(c, controlapi.Enrol, claiming("a")).Leased)
		refused := c.take("b", 2, 3)
		require.Equal(t, "a", refused.Holder.Name)
		require.Empty(t, refused.Held, "a write's groups are taken all or none")

		time.Sleep(100 * time.Second)
		c.take("a")
		time.Sleep(110 * time.Second)
		require.NotNil(t, c.take("b", 2).Holder, "it has renewed")
		_, err := c.raw.Write(t.Context(), nil, &rawclient.Marker{Writer: "a", Position: plan.Position(time.Now().UnixMilli())})
		require.NoError(t, err)
		time.Sleep(110 * time.Second)
		require.NotNil(t, c.take("b", 2).Holder, "it has stored a marker")

		time.Sleep(11 * time.Second)
		c.raw.down.Store(true)
		require.ErrorContains(t, refusal(c, controlapi.Lease, controlapi.LeaseRequest{Agent: "b", Member: "b", Take: groups{2}}), "whether agent a is gone")
		c.raw.down.Store(false)
		require.Equal(t, groups{2}, c.take("b", 2).Held)
		require.Empty(t, c.take("a").Held)
	})
}

func TestANoteReachesTheNextHolderOfItsGroup(t *testing.T) {
	withMembers(t, func(t *testing.T, c *cluster) {
		tell := func(serial int64, body string, drop ...controlapi.Group) controlapi.LeaseReply {
			notes := map[controlapi.Group][]byte{1: []byte(body), 2: []byte(body), 3: []byte(body)}
			return ask(c, controlapi.Lease, controlapi.LeaseRequest{Agent: "a", Member: "a", Serial: serial, Notes: notes, Drop: drop})
		}
		first := c.take("a", 1, 2).Serial
		require.True(t, tell(first, "new").Noted)
		late := tell(first, "old")
		require.False(t, late.Noted, "a request that comes late")
		last := tell(late.Serial, "new", 2).Serial
		require.Equal(t, map[controlapi.Group]controlapi.Note{2: {Body: []byte("new")}}, c.take("b", 2, 3).Notes)
		require.Empty(t, c.take("b", 1).Notes, "it is refused")

		time.Sleep(controlapi.TakeoverAfter)
		require.Equal(t, controlapi.Note{Body: []byte("new"), LastHeard: last}, c.take("b", 1).Notes[1])
		time.Sleep(4 * time.Hour)
		require.Empty(t, c.take("b", 1, 2).Notes, "nobody has renewed them")
		huge := controlapi.LeaseRequest{Agent: "b", Member: "b", Notes: map[controlapi.Group][]byte{1: make([]byte, controlapi.MaxNoteBytes+1)}}
		require.ErrorContains(t, refusal(c, controlapi.Lease, huge), "notes of")
	})
}

// A follower grants nothing, and so sees a renewal only as a record, as a replica that starts does.
func TestAReplicaTimesALeaseThatItDidNotGrant(t *testing.T) {
	withMembers(t, func(t *testing.T, c *cluster) {
		c.take("a", 1)
		c.restart(c.store, Options{})
		time.Sleep(controlapi.TakeoverAfter - 10*time.Second)
		require.NotNil(t, c.take("b", 1).Holder)
		time.Sleep(11 * time.Second)
		require.Equal(t, groups{1}, c.take("b", 1).Held)
	})
}

func TestALateDropSparesAGroupThatWasTakenAgain(t *testing.T) {
	withMembers(t, func(t *testing.T, c *cluster) {
		drop := controlapi.LeaseRequest{Agent: "a", Member: "a", Drop: groups{1}, Serial: c.take("a", 1, 2).Serial}
		require.Equal(t, groups{2}, ask(c, controlapi.Lease, drop).Held)
		c.take("a", 1)
		require.Equal(t, groups{1, 2}, ask(c, controlapi.Lease, drop).Held)
	})
}

func TestOfTwoMembersThatWaitForEachOtherOneYields(t *testing.T) {
	withMembers(t, func(t *testing.T, c *cluster) {
		c.take("a", 1)
		c.take("b", 2)
		require.False(t, c.take("b", 1).Yield, "nobody waits for b yet")
		require.False(t, c.take("a", 2).Yield)
		require.True(t, c.take("b", 1).Yield)
	})
}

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
