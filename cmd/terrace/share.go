package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

type shareCommand struct {
	engineFlags
	Owner *string `placeholder:"NAME" help:"Whose share this is (default: that of every team without one of its own)."`
	Share *string `arg:"" optional:"" help:"A percentage such as 5%, or 'default' to remove the setting. Without it, the shares are printed."`
}

// Validate keeps a script's unset variable from standing for every team.
func (c shareCommand) Validate() error { return ownerFlag{c.Owner}.Validate() }

func (c shareCommand) Run(ctx context.Context) error {
	shares, err := c.exchange(ctx)
	if err != nil {
		return err
	}
	if c.Owner != nil {
		fmt.Printf("%s: %s\n", *c.Owner, plan.ShareText(shares.Of(*c.Owner)))
		return nil
	}
	for _, owner := range slices.Sorted(maps.Keys(shares.Owners)) {
		fmt.Printf("%s: %s\n", owner, plan.ShareText(shares.Owners[owner]))
	}
	fmt.Printf("Every team without a share of its own: %s\n", plan.ShareText(shares.Default))
	return nil
}

// exchange sets the share if one is given, and returns those that are then in force.
func (c shareCommand) exchange(ctx context.Context) (none plan.TeamShares, _ error) {
	if c.Share == nil {
		client, err := c.client()
		if err != nil {
			return none, err
		}
		return client.Shares(ctx)
	}
	share, err := parseShare(*c.Share)
	if err != nil {
		return none, err
	}
	client, err := c.adminClient(ctx)
	if err != nil {
		return none, err
	}
	return client.SetShare(ctx, admin.ShareRequest{Owner: ownerFlag{c.Owner}.name(), Share: share})
}

// parseShare demands the percent sign, since 1 could mean all or a hundredth. It returns 0 for the default.
func parseShare(text string) (float64, error) {
	if text == "default" {
		return 0, nil
	}
	number, isPercentage := strings.CutSuffix(text, "%")
	percent, err := strconv.ParseFloat(number, 64)
	if isPercentage && err == nil && percent/100 > 0 && percent <= 100 {
		return percent / 100, nil
	}
	return 0, fmt.Errorf("%.50q is no share; give a percentage above 0 and up to 100, such as 5%%, or default", text)
}
