package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/units"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func parseWith(t *testing.T, role, text string, flags ...string) (*cli, error) {
	path := filepath.Join(t.TempDir(), "config.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	parsed := new(cli)
	parser, err := newParser(parsed)
	require.NoError(t, err)
	_, err = parser.Parse(append([]string{role, "--config", path}, flags...))
	return parsed, err
}

const agentConfig = "# An agent.\ndata: /data\nraw_url: http://raw\nregion: 007\nmemory: 16MiB\nlisten:\ncontrollers:\n  - http://a\n  - http://b\n"

func TestConfigFilesAsPeopleSaveThem(t *testing.T) {
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(agentConfig)
	require.NoError(t, err)
	for _, text := range []string{agentConfig, "\ufeff" + agentConfig, strings.ReplaceAll(agentConfig, "\n", "\r\n"), wide, "---\n" + agentConfig + "---\n"} {
		parsed, err := parseWith(t, "agent", text, "--memory=8MiB")
		require.NoError(t, err)
		require.Equal(t, []string{"http://a", "http://b"}, parsed.Agent.Controllers)
		require.Equal(t, "007", parsed.Agent.Node.Region)
		require.Equal(t, []string{"http://raw"}, parsed.Agent.RawURL)
		require.Equal(t, 8*units.MiB, parsed.Agent.Config.Memory, "a flag wins")
	}
	parsed, err := parseWith(t, "raw", "data: /d\naggregators:\n  eu: 2\n  us: 3\n")
	require.NoError(t, err)
	require.Equal(t, map[string]int{"eu": 2, "us": 3}, parsed.Raw.Config.Aggregators)
}

func TestBadConfigFiles(t *testing.T) {
	for more, want := range map[string]string{
		"memroy: 1MiB":    `line 10: unknown key "memroy"`,
		"raw-url: http:x": "line 10: raw-url is given twice",
		"id: [a, b]":      "line 10: id does not take",
		"---\nid: a":      "line 10 begins a second",
		"id: caf\xe9":     "line 10 is not UTF-8",
	} {
		_, err := parseWith(t, "agent", agentConfig+more)
		require.ErrorContains(t, err, want)
	}
}

func TestThePackagesSettingsAreValid(t *testing.T) {
	text, err := os.ReadFile("../../deploy/etc/agent.yaml")
	require.NoError(t, err)
	_, err = parseWith(t, "agent", string(text), "--data=/d")
	require.NoError(t, err)
	topology, err := readTopology("../../deploy/etc/fleet.yaml")
	require.NoError(t, err)
	require.Equal(t, 1, topology.Agents.Count)
	require.Len(t, topology.Engines, 1)
}

func FuzzConfig(f *testing.F) {
	f.Add(agentConfig)
	f.Add("a: &a [*a]\n<<: {id: *a}")
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parseWith(t, "agent", text); err == nil {
			require.NotNil(t, parsed.Agent.RawURL)
		}
	})
}
