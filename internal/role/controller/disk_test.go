package controller

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// restartOnAFullDisk starts an engine again with a disk budget, and no room.
func (c *cluster) restartOnAFullDisk(id string, disk int64) {
	c.stop(id)
	c.follow(plan.Node{ID: id, URL: urlOf(id), Tier: plan.Engine, Budget: 1 << 30, Disk: disk, DiskFailed: true}, http.NewServeMux(), c.generationReports)
	time.Sleep(3 * time.Second)
}

func TestARolloutGoesOnWithoutAnEngineWhoseDiskIsFull(t *testing.T) {
	serving(t, func(c *cluster) {
		c.readyOnly("e0")
		c.installAs("", "c")
		c.restartOnAFullDisk("e1", 0)
		require.Equal(c, []string{"c"}, c.served(plan.Large))
	})
}

func TestAPlanIsMadeWithoutAnEngineWhoseDiskIsFull(t *testing.T) {
	servingOnDisks(t, 1<<40, func(c *cluster) {
		c.addEngines("e2")
		c.restartOnAFullDisk("e2", 1<<10)
		c.installAs("", "c")
	})
}

func TestRolloutsGoOnFromMemoryIfAllDisksAreFull(t *testing.T) {
	serving(t, func(c *cluster) {
		c.restartOnAFullDisk("e0", 0)
		c.restartOnAFullDisk("e1", 0)
		c.installAs("", "c")
		time.Sleep(5 * time.Second)
		require.Equal(c, []string{"c"}, c.served(plan.Large))
	})
}
