package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/launch"
)

func TestOnlyWhatIsGivenAnewChangesASetting(t *testing.T) {
	var saved launch.Settings
	up := func(args ...string) upCommand {
		flags := new(cli)
		parser, err := newParser(flags)
		require.NoError(t, err)
		command, err := parser.Parse(append([]string{"up", "--data", "d"}, args...))
		require.NoError(t, err)
		require.NoError(t, resume(command, saved))
		saved, err = settings(command)
		require.NoError(t, err)
		return flags.Up
	}
	up("--logs", "4")
	require.Zero(t, up().Logs, "the store keeps its number of logs, and may have refused this one")

	first := up("--raw-url", "http://a", "--engine-disk", "1GiB", "--http-config", "h", "--shared-log", "--stagger", "0s", "--retention", "15d", "--query-port", "9090")
	require.Equal(t, 15*24*time.Hour, first.Retention)
	require.Equal(t, first, up())

	t.Setenv("TERRACE_RAW_URL", "http://b")
	changed := first
	changed.RawURL, changed.EngineDisk, changed.HTTPConfig, changed.SharedLog = "http://b", "", "", false
	require.Equal(t, changed, up("--engine-disk=", "--http-config=", "--shared-log=false"))
	require.Equal(t, changed, up())

	changed.Retention, changed.QueryPort = 0, 0
	require.Equal(t, changed, up("--retention=", "--query-port="))
	require.ErrorContains(t, (&upCommand{Retention: time.Hour}).Validate(), "set it to that or more")

	up("--demo", "--queries", "q", "--replace-store", "id")
	require.Equal(t, changed, up(), "these act once")
}

func TestOnlyAFolderThatReplacesALostOneGetsTheSavedNumberOfLogs(t *testing.T) {
	dir := t.TempDir()
	var saved launch.Settings
	up := func(given int) int {
		c, next := upCommand{Logs: given}, launch.Settings{}
		c.Data = dir
		require.NoError(t, c.resumeLogs(saved, next))
		saved = next
		return c.Logs
	}
	up(-1) // It is refused.
	require.Equal(t, 8, up(8))
	require.NoError(t, os.MkdirAll(filepath.Join(dir, "raw", "store"), 0o750))
	require.Equal(t, 4, up(4))
	require.Zero(t, up(0))
	require.NoError(t, os.RemoveAll(filepath.Join(dir, "raw")))
	require.Equal(t, 8, up(0))
}
