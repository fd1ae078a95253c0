package launch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const storeFleet = `
store: {bucket: "s3://metrics/a?region=eu&credentials=keys", logs: 4}
source_labels: [node, instance]
machines:
  - {name: "store{1..3}", run: {raw: 2}}
`

func TestADescriptionNamesABucketAndItsRawNodes(t *testing.T) {
	fleet, err := parseFleet(strings.NewReader(storeFleet), "/etc")
	require.NoError(t, err)
	nodes, err := fleet.Processes(fleet.Machines[2], t.TempDir(), "/certs")
	require.NoError(t, err)
	require.Equal(t, "raw", nodes[1].Args[0])
	require.Subset(t, nodes[1].Args, []string{
		"--id=raw-store3-1", "--advertise=https://store3:8511", "--logs=4", "--source-labels=node,instance",
		"--bucket=s3://metrics/a?credentials=%2Fetc%2Fkeys&region=eu",
	})
}

func TestBadStores(t *testing.T) {
	for _, c := range []struct{ good, bad, message string }{
		{"logs: 4", "logs: -1", "logs is -1"},
		{"raw: 2", "raw: 2, agent: 1", "no machine runs the role controller"},
		{"s3://metrics/a?region=eu&credentials=keys", "", "give a bucket"},
		{"s3://metrics/a?region=eu&credentials=keys", "/var/lib/store", "only one raw node"},
		{"s3://", "s3://me:hunter2@", "must look like"},
		{"&credentials=keys", "", "needs credentials"},
		{"machines:", "raw_store: {url: 'http://a', write_url: 'http://a'}\nmachines:", "terrace upgrade"},
	} {
		_, err := parseFleet(strings.NewReader(strings.Replace(storeFleet, c.good, c.bad, 1)), "/")
		require.ErrorContains(t, err, c.message, c.bad)
		require.NotContains(t, err.Error(), "hunter2")
	}
}
