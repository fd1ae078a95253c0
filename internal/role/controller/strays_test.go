package controller

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestSummariesServeAnyNumberOfDirectSources(t *testing.T) {
	xfail.Always(t, "over 500 direct sources turn summaries off")
	synctest.Test(t, func(t *testing.T) {
		c := plannedCluster(t)
		for i := range rules.MaxDirect + 1 {
			c.put(c.raw, 0, "host", fmt.Sprint(i))
		}
		time.Sleep(2 * time.Minute)
		require.Zero(t, c.catalog().Forgotten)
	})
}
