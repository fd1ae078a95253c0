package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// runIn runs a command line in which DIR stands for a folder.
func runIn(t *testing.T, dir, line string) error {
	flags := new(cli)
	parser, err := newParser(flags)
	require.NoError(t, err)
	command, err := parser.Parse(strings.Fields(strings.ReplaceAll(line, "DIR", dir)))
	if err != nil {
		return err
	}
	if command.Command() == "agent" {
		_, err := flags.Agent.join(t.Context())
		return err
	}
	return command.Run()
}

func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, err error) error {
		text, _ := os.ReadFile(filepath.Join(dir, name)) // A folder has none.
		files[name] = string(text)
		return err
	}))
	return files
}

func TestBadTokensAndRevocationsChangeNothing(t *testing.T) {
	const (
		token = "token --dir DIR --ids web-* --sources host={id} "
		pods  = token + "--kube-ca DIR/admin/ca.pem "
		agent = "agent --id web-1 --data DIR/data --raw-url "
	)
	dir := t.TempDir()
	require.NoError(t, runIn(t, dir, "certs --dir DIR raw:core"))
	require.NoError(t, runIn(t, dir, token+"web"))
	before := filesIn(t, dir)
	for line, says := range map[string]string{
		token + "web":                                  "already a token called web",
		token + "../x":                                 "no valid name",
		token + "--valid=-1h x":                        "--valid is",
		token + "--agents-valid 1s x":                  "no time to renew",
		token + "--ids a*b x":                          "matches no id",
		token + "--sources host x":                     "not LABEL=VALUE",
		"token --dir DIR --ids * x":                    "--sources",
		"token --dir DIR --ids= --sources any x":       "which ids",
		"token --dir DIR/typo --ids * --sources any x": "give the --dir in which",
		pods + "x":                                     "must be used together",
		pods + "--kube-server http://127.0.0.1:1 --kube-account a:b x":                       "must be a URL such as https",
		pods + "--kube-server https://127.0.0.1:1 --kube-account a x":                        "not NAMESPACE:NAME",
		token + "--kube-server https://127.0.0.1:1 --kube-account a:b --kube-ca /dev/null x": "no certificate",

		"revoke --dir DIR agent:web-1 token:wbe": "no file of token wbe",
		"revoke --dir DIR raw:kore":              "no file of raw kore",
		"revoke --dir DIR web-1":                 "is none of",
		"revoke --dir DIR agent:web-*":           "no valid name",
		"revoke --dir DIR/typo agent:web-1":      "give the --dir in which",

		agent + "https://127.0.0.1:1 --join-token DIR/web.token --certs DIR/core": "not both",
		agent + "http://127.0.0.1:1 --join-token DIR/web.token":                   "peer port",
		agent + "https://127.0.0.1:1 --pod-token DIR/web.token":                   "needs --join-token",
		agent + "https://127.0.0.1:1 --join-token DIR/authority.pem":              "not a whole join token",
	} {
		require.ErrorContains(t, runIn(t, dir, line), says, line)
		require.Equal(t, before, filesIn(t, dir), line)
	}
}

func TestOnlyRawNodesGetTheSignersKeyAndAllGetRevocations(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, runIn(t, dir, "certs --dir DIR --sources any raw:core aggregator:region agent:host team:shop"))
	before := filesIn(t, dir)
	require.NoError(t, runIn(t, dir, "revoke --dir DIR agent:host team:shop"))
	after := filesIn(t, dir)
	for _, folder := range []string{"core", "region", "host", "admin", "team@shop"} {
		require.Equal(t, folder == "core", after[folder+"/signer.pem"] != "", folder)
		require.Equal(t, folder == "core" || folder == "region", after[folder+"/agents-ca.pem"] != "", folder)
		require.Equal(t, before[folder+"/ca.pem"], after[folder+"/ca.pem"])
		require.Contains(t, after[folder+"/revoked.json"], "team:shop")
	}
	for file, isReplaced := range map[string]bool{"host/host.agent.pem": true, "team@shop/team.pem": true, "core/core.raw.pem": false, "signer.pem": false} {
		require.Equal(t, isReplaced, before[file] != after[file], file)
	}
	require.Equal(t, wire.Scope{wire.AnySource}, scopeIn(t, dir, "host", "host"))

	// A list that the authority's folder has lost is not taken from the machines.
	require.NoError(t, os.Remove(filepath.Join(dir, "revoked.json")))
	require.NoError(t, runIn(t, dir, "revoke --dir DIR agent:other"))
	core, err := certs.Load(filepath.Join(dir, "core"), wire.Identity{Role: wire.Raw, ID: "core"})
	require.NoError(t, err)
	require.Equal(t, 3, core.Revocations())
}
