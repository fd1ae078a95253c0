package planner

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestReadTopology(t *testing.T) {
	path := filepath.Join(t.TempDir(), "topology.yaml")
	text := "\ufeffagents: {count: 250, memory: 16MiB}\r\nengines:\r\n  count: 2\r\nsource_labels: [node]\r\nlabels: {service: 500}\r\n"
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	got, err := ReadTopology(path)
	require.NoError(t, err)
	require.Equal(t, Topology{
		Agents: Nodes{250, 16 << 20}, Aggregators: Nodes{160, 2 << 30}, Engines: likeEngines(2, 12<<30),
		Shards: 160, Sources: 250, SourceLabels: plan.SourceLabels{"node"}, Labels: map[string]int{"service": 500}, AgentDisk: 4 << 30,
	}, got)
	require.EqualValues(t, 500*12, Plan(exprs(`sum by (service, le) (x)`), got, Measured{}, nil).Summaries[0].Groups)

	empty, err := parseTopology(nil)
	require.NoError(t, err)
	require.Equal(t, DefaultTopology().complete(), empty)

	_, err = ReadTopology(path + ".missing")
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestBadTopology(t *testing.T) {
	for text, want := range map[string]string{
		"agents:\n  count: 1\n  memroy: 1MiB": `line 3: unknown key "memroy"`,
		"engines: {memory: lots}":             `line 1: "lots" is no size`,
		"engines: {memory: -1GiB}":            "is no size",
		"agents: {count: 0}":                  "agents.count is 0",
		"engines: {count: 1000000000}":        "engines.count is 1000000000",
		"labels: {service: 0}":                "labels.service is 0",
		"shards: 1\nshards: 2":                "line 2",
		"shards: 1\n---\nshards: 2":           "line 2 begins a second",
		"source_labels: ['']":                 "empty name",
		"[1]":                                 "line 1",
	} {
		_, err := parseTopology([]byte(text))
		require.ErrorContains(t, err, want, text)
	}
}

func FuzzTopology(f *testing.F) {
	f.Add([]byte("agents: {count: 3, memory: 1KiB}\nengines: {count: 2, memory: 1PiB}\nshards: 7\nlabels: {a: 1000000000, b: 9}"))
	f.Fuzz(func(t *testing.T, text []byte) {
		topology, err := parseTopology(text)
		if err != nil {
			return
		}
		if r := Plan(exprs(`quantile by (a, b) (0.5, x)`), topology, Measured{}, nil); r.Fits {
			requireSound(t, r, topology, nil)
		}
	})
}
