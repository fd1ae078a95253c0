package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/fleet/check"
	"github.com/pellucid-freight/terrace/internal/fleet/load"
	"github.com/pellucid-freight/terrace/internal/fleet/rig"
)

type checkFlags struct {
	check.Options `embed:""`
	Audit         float64 `default:"0.1" help:"Share of hosts whose samples are all read back from the raw store."`
	JSON          string  `help:"File for the report as JSON."`
}

// report is all that a run or a check found.
type report struct {
	Hosts       int                  `json:"hosts"`
	Model       fleet.Model          `json:"model"`
	Writes      *fleet.WriteStats    `json:"writes,omitempty"`
	LoadSeconds float64              `json:"load_seconds,omitempty"`
	WaitSeconds float64              `json:"wait_seconds,omitempty"`
	Usage       map[string]rig.Usage `json:"usage,omitempty"`
	Queries     *check.Report        `json:"queries,omitempty"`
	Audit       *check.AuditReport   `json:"audit,omitempty"`
}

func (f checkFlags) audit(ctx context.Context, r *report, record *fleet.Record, rawQuery string) (err error) {
	if rawQuery != "" && f.Audit > 0 {
		log.Print("auditing the raw store")
		r.Audit, err = check.Audit(ctx, record, rawQuery, f.Audit)
	}
	return err
}

// finish checks the answers and prints the report. It fails unless all is right.
func (f checkFlags) finish(ctx context.Context, r *report, record *fleet.Record, logs []*load.Log) (err error) {
	r.Hosts, r.Model = len(record.Hosts), record.Model
	if len(logs) > 0 {
		log.Print("checking the answers")
		if r.Queries, err = check.Check(ctx, record, logs, f.Options); err != nil {
			return err
		}
		if fmt.Print(r.Queries); !r.Queries.AllRight() {
			err = errors.New("not every query got a right answer")
		}
	}
	if r.Audit != nil {
		if fmt.Print(r.Audit); !r.Audit.AllRight() {
			err = errors.Join(err, errors.New("the raw store does not hold what was acknowledged"))
		}
	}
	if w := r.Writes; w != nil {
		fmt.Printf("Writes:   %d samples from %d hosts in %d requests, %d of them retries. %s\n", w.Samples, r.Hosts, w.Requests, w.Retries, w.LastRetry)
	}
	printUsage(r.Usage)
	if f.JSON == "" {
		return err
	}
	text, jsonErr := json.MarshalIndent(r, "", "  ")
	return errors.Join(err, jsonErr, os.WriteFile(f.JSON, text, 0o644))
}

type checkCommand struct {
	checkFlags `embed:""`
	Record     []string `help:"Write records of all senders." required:""`
	Log        []string `help:"Answer logs."`
	RawQuery   string   `help:"Base URL of the raw store's query API, for the audit."`
}

func (c *checkCommand) Run(ctx context.Context) error {
	if len(c.Log) == 0 && (c.RawQuery == "" || c.Audit <= 0) {
		return errors.New("nothing to check: give --log, or --raw-query with an --audit above 0")
	}
	record, err := fleet.ReadRecords(c.Record...)
	if err != nil {
		return err
	}
	var logs []*load.Log
	for _, dir := range c.Log {
		answers, err := load.OpenLog(dir)
		if err != nil {
			return err
		}
		defer answers.Close()
		logs = append(logs, answers)
	}
	var r report
	err = c.audit(ctx, &r, record, c.RawQuery)
	return errors.Join(err, c.finish(ctx, &r, record, logs))
}
