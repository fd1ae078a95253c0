package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

const (
	defaultRetention = plan.DefaultRetention * time.Millisecond
	// minRetention keeps every sample that an agent accepts.
	minRetention = remotewrite.DefaultPast
	// defaultBucketLogs is enough for 40,000 hosts. A folder has one log.
	defaultBucketLogs = 16
)

// Config is the role's settings. A zero field means its default.
type Config struct {
	Bucket              string         `env:"TERRACE_BUCKET" placeholder:"URL" help:"Where the store is: s3://BUCKET/PREFIX?region=REGION&credentials=FILE, or a folder. The default is the folder store in --data."`
	Logs                int            `help:"Number of logs, one for each 2,500 hosts. Fixed at the first start (default 16 in a bucket, and 1 in a folder)."`
	SourceLabels        []string       `placeholder:"LABEL" help:"Labels that name a series' source, in order of preference. Fixed at the first start (default host,instance)."`
	Retention           time.Duration  `help:"How long samples are kept (default 35d). After the first start it can only lengthen that, and only in a folder: use terrace store retention."`
	RetentionHasCounted bool           `hidden:"" help:"An earlier release, which kept no note of it, has run with this --retention."`
	NewStore            bool           `env:"TERRACE_NEW_STORE" help:"Make a store if the folder has none. Give it only at the first start, so that an unmounted volume never passes for a new store. A bucket needs no flag."`
	ReplaceStore        string         `placeholder:"ID" help:"Serve the store with this id, in place of the one that the node has served so far."`
	Aggregators         map[string]int `mapsep:"," placeholder:"REGION=N,..." help:"How many aggregators each region will have, so that it gets shards for all. terrace start and terrace up set it."`
	Query               query.Limits   `embed:""`
	Timers              Timers         `embed:""`
}

func (c Config) check() error {
	if c.Logs < 0 || c.Logs > objectlog.MaxLogs {
		return fmt.Errorf("--logs must be from 1 to %d", objectlog.MaxLogs)
	}
	for _, label := range c.SourceLabels {
		if label == "" || strings.HasPrefix(label, model.ReservedLabelPrefix) || strings.Contains(label, "=") {
			return errors.New("--source-labels needs names that are not empty, do not start with __, and have no =")
		}
	}
	err := checkRetention(cmp.Or(c.Retention, defaultRetention))
	if err != nil {
		return fmt.Errorf("--retention: %w", err)
	}
	return errors.Join(c.Timers.check(), c.Query.Validate())
}

// minShards gives each of a region's aggregators two shards, so that a failed one's load can spread.
func (c Config) minShards(region string) int { return 2 * c.Aggregators[region] }

func checkRetention(retention time.Duration) error {
	if retention < minRetention {
		return fmt.Errorf("a retention of %v is too short, since writes are accepted back to %v: set it to that or more", retention, minRetention)
	}
	return nil
}

// DefaultLogs returns how many logs a new store has, in a folder or a bucket.
func DefaultLogs(folder bool) int {
	if folder {
		return 1
	}
	return defaultBucketLogs
}

// newSettings returns the settings with which this node would create a store.
func (c Config) newSettings(folder bool) objectlog.Settings {
	settings := objectlog.Settings{Logs: cmp.Or(c.Logs, DefaultLogs(folder)), SourceLabels: c.SourceLabels}
	if len(settings.SourceLabels) == 0 {
		settings.SourceLabels = plan.DefaultSourceLabels()
	}
	return settings
}

// checkAgainst refuses flags that contradict what a store was made with.
func (c Config) checkAgainst(made objectlog.Settings) error {
	if c.Logs != 0 && c.Logs != made.Logs {
		return fmt.Errorf("--logs is %d, but the store was made with %d, and that cannot change; leave the flag out", c.Logs, made.Logs)
	}
	if len(c.SourceLabels) > 0 && !slices.Equal(c.SourceLabels, made.SourceLabels) {
		return fmt.Errorf("--source-labels is %s, but the store was made with %s, and that cannot change; leave the flag out",
			strings.Join(c.SourceLabels, ","), strings.Join(made.SourceLabels, ","))
	}
	return nil
}
