package replica

import (
	"maps"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReplicaIsReplacedUnderAnotherName(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	after := maps.Clone(c.urls)
	delete(c.urls, "d")
	delete(after, "c")
	c.start("a", "b", "c")
	c.holdsAll("a", "b", "c")
	c.stop("c")
	c.urls = after
	for _, id := range []string{"a", "b"} {
		c.stop(id)
		c.start(id)
		c.holdsAll(id)
	}
	c.start("d")
	c.holdsAll("d")
	require.Len(t, c.replicas["d"].running().Cluster().Members(), 3)
	c.stop("a")
	c.holdsAll("b", "d")
}

func TestTheOnlyDiskComesBackAtAnotherAddress(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "spare")
	spare := c.urls["spare"]
	delete(c.urls, "spare")
	c.start("a", "b", "c")
	c.holdsAll("b", "c", "a")
	c.stop("a", "b", "c")
	require.NoError(t, os.RemoveAll(c.disk("b")))
	require.NoError(t, os.RemoveAll(c.disk("c")))
	c.urls = maps.Clone(c.urls)
	c.urls["a"] = spare
	c.start("a", "b", "c")
	c.holdsAll("a", "b", "c")
}

func TestThreeReplicasComeDownToOne(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.start("a", "b", "c")
	c.holdsAll("b", "c", "a")
	c.stop("a", "b", "c")
	c.urls = map[string]string{"a": c.urls["a"]}
	c.start("a")
	c.holdsAll("a")
}
