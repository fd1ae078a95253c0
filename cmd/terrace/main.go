// Terrace answers PromQL dashboards from summaries that agents, aggregators and engines compute together.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"reflect"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/pellucid-freight/terrace/internal/serve/export"
	"github.com/prometheus/common/model"

	_ "github.com/pellucid-freight/terrace/cmd/terrace/early"
)

type cli struct {
	Up        upCommand        `cmd:"" help:"Run a whole cluster on loopback, one process a node. A resumed one keeps each setting that is not given anew."`
	Start     startCommand     `cmd:"" help:"Run one machine's nodes of a fleet description."`
	Endpoints endpointsCommand `cmd:"" help:"Print the addresses of a fleet description's nodes."`
	Certs     certsCommand     `cmd:"" help:"Make the certificates of a cluster, and add to them."`
	Token     tokenCommand     `cmd:"" help:"Make a join token, with which agents get their own certificates."`
	Revoke    revokeCommand    `cmd:"" help:"Shut out a stolen certificate or join token."`
	Plan      planCommands     `cmd:"" help:"Check, install and undo plans."`
	Wait      waitCommand      `cmd:"" help:"Wait until the newest generation serves, and reflects every write acknowledged so far."`
	Status    statusCommand    `cmd:"" help:"Show generations, readiness, lag, late agents and memory."`
	Host      hostCommand      `cmd:"" help:"Find a host: when it last reported, and through which agent."`
	Node      nodeCommands     `cmd:"" help:"Drain an aggregator or an engine, or remove a node."`
	Backup    backupCommand    `cmd:"" help:"Copy a store, running or not, to a folder or a bucket."`
	Restore   restoreCommand   `cmd:"" help:"Make a store of a backup."`
	Import    importCommand    `cmd:"" help:"Bring history into a store, from Prometheus, Thanos, Cortex, Mimir or an embedded store."`
	Export    exportCommand    `cmd:"" help:"Send all that is written to a store on to another system, by Remote Write."`
	Upgrade   upgradeCommand   `cmd:"" help:"Bring the samples and plan of an earlier release's stopped cluster into a store."`
	Store     storeCommands    `cmd:"" help:"Show the raw store's logs, clear its gaps, and set its retention."`

	Agent      agentCommand      `cmd:"" group:"Roles" help:"Take Remote Write on one host, and summarise it."`
	Aggregator aggregatorCommand `cmd:"" group:"Roles" help:"Merge the panes of a region's agents."`
	Engine     engineCommand     `cmd:"" group:"Roles" help:"Hold summaries and answer queries."`
	Controller controllerCommand `cmd:"" group:"Roles" help:"Keep the catalog and plan generations."`
	Raw        rawCommand        `cmd:"" group:"Roles" help:"Serve some logs of the raw store, in a folder or a bucket."`

	Version kong.VersionFlag `help:"Print the version."`
}

// errReported ends the program with status 1 when the reason has been printed.
var errReported = errors.New("reported")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	flags := new(cli)
	parser, err := newParser(flags)
	if err != nil {
		panic(err) // the flags' tags are wrong
	}
	command, err := parser.Parse(withHelp(os.Args[1:]))
	parser.FatalIfErrorf(err)
	command.BindTo(ctx, (*context.Context)(nil))
	if command.Command() == "agent" {
		err = flags.Agent.Run(ctx) // Run would keep the parser alive, which is a tenth of an agent's heap
	} else {
		err = command.Run()
	}
	stop()
	if err != nil {
		if !errors.Is(err, errReported) {
			fmt.Fprintln(os.Stderr, "terrace:", err)
		}
		os.Exit(1)
	}
}

// withHelp turns the usual ways of asking what a program is into the flags that say so.
func withHelp(args []string) []string {
	switch {
	case len(args) == 0:
		return []string{"--help"}
	case args[0] == "help", args[0] == "version":
		return append(slices.Clone(args[1:]), "--"+args[0])
	}
	return args
}

func newParser(into *cli) (*kong.Kong, error) {
	return kong.New(into, kong.Name("terrace"), kong.Vars{"version": version(), "hold_recorded": export.DefaultHoldRecorded.String()},
		kong.Description("Fast PromQL dashboards from summaries, with a stated bound."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}), kong.Configuration(loadConfig),
		kong.TypeMapper(reflect.TypeFor[time.Duration](), clearable(kong.MapperFunc(decodeDuration))),
		number(reflect.TypeFor[int]()), number(reflect.TypeFor[int64]()))
}

func number(of reflect.Type) kong.Option {
	return kong.TypeMapper(of, clearable(kong.NewRegistry().RegisterDefaults().ForType(of)))
}

// clearable lets an empty value clear a setting that has no default.
func clearable(next kong.Mapper) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, into reflect.Value) error {
		if ctx.Scan.Peek().Value != "" || ctx.Value.HasDefault {
			return next.Decode(ctx, into)
		}
		ctx.Scan.Pop()
		into.SetZero()
		return nil
	}
}

// decodeDuration takes Prometheus's form of a duration, such as 15d, as well as Go's, such as 1.5h.
func decodeDuration(ctx *kong.DecodeContext, into reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("duration", &text); err != nil {
		return err
	}
	d, err := time.ParseDuration(text)
	if long, longErr := model.ParseDuration(text); err != nil && longErr == nil {
		d, err = time.Duration(long), nil
	}
	if err != nil {
		return fmt.Errorf("%q is not a duration such as 30s, 12h or 15d", text)
	}
	into.SetInt(int64(d))
	return nil
}
