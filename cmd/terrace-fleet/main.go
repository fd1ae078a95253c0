// Command terrace-fleet simulates a fleet, drives dashboard queries, and checks the answers.
package main

import (
	"context"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

type queriesCommand struct{}

func (queriesCommand) Run() error {
	_, err := os.Stdout.Write(fleet.Queries())
	return err
}

func main() {
	var commands struct {
		Run     runCommand     `cmd:"" help:"Start a cluster, write to it and query it, and check every answer."`
		Write   writeCommand   `cmd:"" help:"Send the samples of some hosts, and record what was acknowledged."`
		Query   queryCommand   `cmd:"" help:"Send dashboard queries, and log the answers."`
		Check   checkCommand   `cmd:"" help:"Judge logged answers by the write records."`
		Usage   usageCommand   `cmd:"" help:"Measure the cores and memory of the nodes on this machine."`
		Queries queriesCommand `cmd:"" help:"Print the query file of the simulated dashboard."`
	}
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	parsed := kong.Parse(&commands,
		kong.Description("Simulates a fleet, drives dashboard queries, and checks the answers."), kong.BindTo(ctx, (*context.Context)(nil)))
	err := parsed.Run()
	stop()
	parsed.FatalIfErrorf(err)
}
