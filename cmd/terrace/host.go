package main

import (
	"context"
	"fmt"
	"os"
)

type hostCommand struct {
	engineFlags
	JSON bool   `help:"Print JSON."`
	Name string `arg:"" help:"The value of its host or instance label, a part of that, or its agent's id."`
}

func (c hostCommand) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	hosts, err := client.Hosts(ctx, c.Name)
	switch {
	case err != nil:
		return err
	case hosts.Total == 0:
		return fmt.Errorf("no host or agent matches %q; a host is known from its first write on", c.Name)
	case c.JSON:
		return printJSON(hosts)
	}
	return hosts.WriteText(os.Stdout)
}
