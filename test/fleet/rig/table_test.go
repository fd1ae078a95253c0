package rig

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUsageTableMergesMachinesBetweenTwoTimes(t *testing.T) {
	reading := func(from int64, role string, cores float64) Reading {
		return Reading{
			From: time.Unix(from, 0), To: time.Unix(from+10, 0), Cores: 8, Busy: cores + 1, Memory: 4 << 30, Received: cores * 1e6, Sent: 1e6,
			Roles: map[string]Usage{role: {Nodes: 2, Cores: cores, MostCores: cores / 2, MeanPrivate: 1 << 30, MostPrivate: 1 << 30}, "start": {Nodes: 1}},
		}
	}
	table := UsageTable([][]Reading{
		{reading(0, "agent", 100), reading(10, "agent", 1), reading(20, "agent", 4)},
		{reading(15, "agent", 3)},
		{reading(10, "bucket", 5), reading(30, "cortex", 100)},
	}, time.Unix(10, 0), time.Unix(25, 0))
	var rows []string
	for line := range strings.Lines(table) {
		rows = append(rows, strings.Join(strings.Fields(line), " "))
	}
	require.Equal(t, []string{
		"role count cores busiest memory largest",
		"agent 4 5.00 2.000 4.0 GiB 1.0 GiB",
		"bucket 2 5.00 2.500 2.0 GiB 1.0 GiB",
		"start 3 0.00 0.000 0 B 0 B",
		"machines of count cores busiest memory largest MB/s in MB/s out",
		"agent 2 7.0 of 16 5.00 8.0 GiB 4.0 GiB 5.00 2.00",
		"bucket 1 6.0 of 8 6.00 4.0 GiB 4.0 GiB 5.00 1.00",
	}, rows)
}
