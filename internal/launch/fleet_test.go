package launch

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const wholeFleet = `
store:
  bucket: s3://metrics/a?region=eu&credentials=keys
  logs: 16


roles:
  engine: {expose: true}
  agent: {memory: 32MiB, flags: {log_level: warn}}
machines:
  - name: core-{a,b,c}
    address: 10.0.0.{1..3}
    run: {raw: 1, controller: 1, engine: 4, aggregator: 50}
  - name: web{001..100}
    region: eu
    run: {agent: 400}
    roles:
      agent: {port: 7000, env: {GOGC: 50}}
`

func TestAShortFileDescribesAWholeFleet(t *testing.T) {
	fleet, err := parseFleet(strings.NewReader(wholeFleet), "/etc/terrace")
	require.NoError(t, err)
	endpoints := EndpointsOf(Describe(fleet.Members), fleet.RawQuery())
	require.Len(t, endpoints.Agents, 40_000)
	require.Equal(t, AgentEndpoint{"agent-web100-399", "http://127.0.0.1:7399/api/v1/write", "web100"}, endpoints.Agents[39_999])
	require.Equal(t, "http://10.0.0.3:9093", endpoints.Query[11])
	require.Equal(t, "http://127.0.0.1:8500", endpoints.RawQuery)

	machine, err := fleet.Machine("web007")
	require.NoError(t, err)
	_, err = fleet.Processes(machine, t.TempDir(), "")
	require.ErrorContains(t, err, "needs mutual TLS")
	agents, err := fleet.Processes(machine, t.TempDir(), "/certs")
	require.NoError(t, err)
	require.Subset(t, agents[1].Args, []string{
		"agent", "--id=agent-web007-1", "--listen=127.0.0.1:7001", "--peer-listen=:12202", "--advertise=https://web007:12202",
		"--region=eu", "--memory=33554432B", "--log-level=warn", "--raw-url=https://10.0.0.1:8510,https://10.0.0.2:8510,https://10.0.0.3:8510",
	})
	require.Equal(t, []string{"TERRACE_MACHINE=web007", "GOGC=50"}, agents[1].Env)
	require.NotContains(t, strings.Join(agents[1].Args, " "), "s3://", "only raw nodes reach the bucket")

	core, err := fleet.Processes(fleet.Machines[1], t.TempDir(), "/certs")
	require.NoError(t, err)
	require.Equal(t, wire.Raw, core[0].Role)
	require.Contains(t, core[0].Args, "--aggregators==150")
}

func TestTheRawStoreIsNoWayAroundTheEnginesPasswords(t *testing.T) {
	for roles, closed := range map[string]bool{
		"{}":                             false,
		"{engine: {web_config: w.yaml}}": true,
		"{engine: {web_config: w.yaml}, raw: {web_config: w.yaml}}": false,
	} {
		fleet, err := parseFleet(strings.NewReader("roles: "+roles+"\nmachines: [{name: a, run: {raw: 1}}, {name: b, run: {controller: 1, aggregator: 1, engine: 1}}]"), "/")
		require.NoError(t, err)
		raw, err := fleet.Processes(fleet.Machines[0], t.TempDir(), "/certs")
		require.NoError(t, err)
		require.Equal(t, closed, slices.Contains(raw[0].Args, "--health-only=true"), roles)
	}
}

func TestBadFleets(t *testing.T) {
	for _, c := range [][3]string{
		{"region:", "regoin:", `line 15: unknown key "regoin"`},
		{"{agent: 400}", "{agents: 400}", `line 16: unknown key "agents"`},
		{"{agent: 400}", "{agent: -1}", "run.agent is -1"},
		{"{agent: 400}", "{agent: 1.5}", "line 16"},
		{"{agent: 400}", "{}", "runs nothing"},
		{"raw: 1", "raw: 0", "no machine runs a raw node"},
		{"32MiB", "'1,5GiB'", "line 9"},
		{"port: 7000", "sources: web1", "is not LABEL=VALUE"},
		{"port: 7000", "sources: ['pod={machine}']", "none of the source labels"},
		{"port: 7000", "sources: ['host={name}']", "only {id} and {machine}"},
		{"port: 7000", "sources: ['host=*.eu']", "a * before its end"},
		{"expose: true", "sources: any", "only for agents"},
		{"port: 7000", "port: 12000", "would both listen on port 12201"},
		{"port: 7000", "port: 65500", "port 65536"},
		{"10.0.0.{1..3}", "10.0.0.{1..4}", "3 names and 4 addresses"},
		{"10.0.0.{1..3}", "10.0.0.{1..3}:80", "without a scheme or a port"},
		{"10.0.0.{1..3}", "10.0.0.{254..256}", "neither an IP address nor a host name"},
		{"web{001..100}", "web{9..1}", "count upwards"},
		{"web{001..100}", "web{1-9}", "neither a range"},
		{"web{001..100}", "w{1..999}{1..999}", "more than 200000"},
		{"web{001..100}", "core-a", "core-a is taken"},
		{"web{001..100}", "../web", "no valid name"},
		{"controller: 1", "controller: 0", "no machine runs the role controller"},
		{"engine: 4", "engine: 0", "no machine runs the role engine"},
		{"    region: eu", "    raw_store: {url: 'http://me:hunter2@a'}", "terrace upgrade"},
		{"machines:", "```\nmachines:", "Markdown fence"},
		{"roles:", "version: 2\nroles:", "version 2"},
	} {
		_, err := parseFleet(strings.NewReader(strings.Replace(wholeFleet, c[0], c[1], 1)), "/")
		require.ErrorContains(t, err, c[2], c[1])
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func FuzzFleet(f *testing.F) {
	f.Add(strings.NewReplacer("400", "2", "..100", "..2", "50", "1").Replace(wholeFleet))
	f.Add("machines: [{name: a, address: '::1', run: {raw: 1, controller: 1, aggregator: 1, engine: 1}}]")
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, text string) {
		if fleet, err := parseFleet(strings.NewReader(text), dir); err == nil {
			processes, err := fleet.Processes(fleet.Machines[0], dir, dir)
			require.NoError(t, err)
			require.NotEmpty(t, processes)
		}
	})
}

func TestOnlyAnExposedPortIsOnTheNetwork(t *testing.T) {
	for _, address := range []string{"127.0.0.1", "10.0.0.1"} {
		fleet, err := parseFleet(strings.NewReader("roles: {engine: {expose: true}}\nmachines: [{name: a, address: "+address+
			", bind: 0.0.0.0, run: {raw: 1, controller: 1, aggregator: 1, engine: 1, agent: 1}}]"), "/")
		require.NoError(t, err)
		processes, err := fleet.Processes(fleet.Machines[0], t.TempDir(), "/certs")
		require.NoError(t, err)
		require.Len(t, processes, 5)
		for _, p := range processes {
			want := "--listen=127.0.0.1:"
			if p.Role == wire.Engine {
				want = "--listen=0.0.0.0:"
			}
			require.Contains(t, strings.Join(p.Args, " "), want, address)
		}
	}
}
