// Run runs the simulation so that each seed replays exactly, on all cores. It can also plant bugs, and
// then fails unless the simulation catches each one. Start it in the module's root:
//
//	go run ./test/faults/simulation/run --seeds 100000
//	go run ./test/faults/simulation/run --seeds 1 --first 17 --verbose
//	go run ./test/faults/simulation/run --plant
//	go run ./test/faults/simulation/run --log --plant
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"
)

// seedsPerProcess keeps processes short, so the work stays evenly spread, and each ends in its time on a crowded machine.
const seedsPerProcess = 2

type options struct {
	Log      bool   `help:"Simulate the store's fenced log, in place of a cluster."`
	Seeds    int    `default:"300" help:"How many seeds to run."`
	First    int    `default:"1" help:"The first seed."`
	Copies   int    `default:"-1" help:"How many of the seeds also run the storm that moves copies between engines, which costs 25 times as much. The default is one in 20."`
	Verbose  bool   `help:"Print each seed's story."`
	Calls    bool   `help:"With --verbose, print every call too."`
	Restores bool   `help:"Take the store back in every seed, and not in one of three."`
	Replay   bool   `help:"Run each seed twice, and check that every call is the same."`
	Plant    bool   `help:"Plant each bug in turn, and check that some seed finds it."`
	Only     string `help:"With --plant, only the bugs whose name matches this regular expression."`
	Binary   string `help:"Keep the simulation's binary at this path, or use the one that is there." type:"path"`
}

// suite is a simulation, with the bugs that it must catch.
type suite struct {
	dir     string // Its package.
	test    string // Matches the tests that take seeds.
	verdict string // What its checker prints when it catches a bug.
	bugs    []bug
	rare    []bug
}

func (o options) suite() suite {
	if o.Log {
		return suite{"./internal/storage/objectlog", "TestSimulation$", "broke a promise", logBugs, rareLogBugs}
	}
	return suite{"./test/faults/simulation", "NoFault", "gave a wrong answer", bugs, slices.Concat(rareBugs, designBugs)}
}

func main() {
	var o options
	command := kong.Parse(&o)
	dir, err := os.MkdirTemp("", "terrace-simulation")
	command.FatalIfErrorf(err)
	if o.Plant {
		err = o.plant(dir)
	} else {
		err = o.simulate(dir)
	}
	command.FatalIfErrorf(errors.Join(err, os.RemoveAll(dir)))
}

func (o options) simulate(dir string) error {
	binary := cmp.Or(o.Binary, filepath.Join(dir, "simulation"))
	if _, err := os.Stat(binary); err != nil {
		if err := o.suite().build(dir, binary, nil); err != nil {
			return err
		}
	}
	var sum [8]int
	var failed int
	err := o.each(binary, slices.Concat(o.copyBatches(), o.faultBatches()), func(output string, ok bool) bool {
		if !ok || o.Verbose {
			fmt.Print(output)
		}
		if !ok {
			failed++
		}
		var n [len(sum)]int
		if i := strings.Index(output, "simulated "); i >= 0 {
			_, _ = fmt.Sscanf(output[i:], totals, &n[0], &n[1], &n[2], &n[3], &n[4], &n[5], &n[6], &n[7]) // a crash prints none
		}
		for i := range sum {
			sum[i] += n[i]
		}
		return true
	})
	if o.Log {
		fmt.Printf("simulated %d seeds\n", o.Seeds)
	} else if !o.Replay {
		fmt.Printf(totals+"\n", sum[0], sum[1], sum[2], sum[3], sum[4], sum[5], sum[6], sum[7])
	}
	if failed > 0 {
		return fmt.Errorf("%d batches of seeds failed", failed)
	}
	return err
}

const totals = "simulated %d seeds: %d faults, %d samples, %d answers, %d from summaries, %d from agents, %d points, %d refusals"

// plantRare plants each rare bug, several at a time, and runs the test that must catch it.
func (o options) plantRare(dir string, rareBugs []bug) error {
	var group errgroup.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/4))
	missed := make([]error, len(rareBugs))
	for i, bug := range rareBugs {
		group.Go(func() error {
			own, err := os.MkdirTemp(dir, "")
			if err != nil {
				return err
			}
			defer os.RemoveAll(own)
			binary := filepath.Join(own, "planted")
			if err := o.suite().build(own, binary, bug.edits); err != nil {
				return fmt.Errorf("%s: %w", bug.name, err)
			}
			missed[i] = o.catchRare(binary, bug)
			return nil
		})
	}
	err := group.Wait()
	return errors.Join(append(missed, err)...)
}

// storySeeds is how many sets of random ids a story may need to meet its bug.
const storySeeds = 8

// storyStride keeps the tries apart, since a story may run that many seeds from its first.
const storyStride = 10

func (o options) catchRare(binary string, planted bug) error {
	var output string
	for try := range storySeeds {
		seed := 1 + try*storyStride
		output, _ = steadily(context.Background(), binary, "-test.run", planted.name, "-test.failfast", fmt.Sprint("-first=", seed))
		if o.Verbose {
			fmt.Print(output)
		}
		if strings.Contains(output, "--- FAIL: "+planted.name) {
			fmt.Printf("caught by %s, with seed %d\n", planted.name, seed)
			return nil
		}
	}
	return fmt.Errorf("%s did not catch its bug: %s", planted.name, output)
}

func (o options) plant(dir string) error {
	only, err := regexp.Compile(o.Only)
	if err != nil {
		return err
	}
	unwanted := func(b bug) bool { return !only.MatchString(b.name) }
	bugs, rareBugs := slices.DeleteFunc(o.suite().bugs, unwanted), slices.DeleteFunc(o.suite().rare, unwanted)
	if len(bugs)+len(rareBugs) == 0 {
		return fmt.Errorf("no bug matches %q", o.Only)
	}
	missed := o.plantRare(dir, rareBugs)
	binary := filepath.Join(dir, "planted")
	for _, bug := range bugs {
		if err := o.suite().build(dir, binary, bug.edits); err != nil {
			return fmt.Errorf("%s: %w", bug.name, err)
		}
		// Only a wrong answer counts. A cluster that merely stops serving has not shown that the checker works.
		var caught string
		err := o.each(binary, o.faultBatches(), func(output string, _ bool) bool {
			if _, after, found := strings.Cut(output, o.suite().verdict); found {
				caught, _, _ = strings.Cut(after, "\n")
			}
			return caught == ""
		})
		if caught == "" {
			missed = errors.Join(missed, err, fmt.Errorf("%d seeds did not catch: %s", o.Seeds, bug.name))
			continue
		}
		fmt.Printf("caught: %s\n", bug.name)
	}
	return missed
}

// steadily runs the simulation's binary so that nothing is left to chance, and returns its output.
func steadily(ctx context.Context, binary string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, binary, append(args, "-steady", "-test.timeout=5m")...)
	// A seed makes up to 1 GiB of garbage, and one with a planted bug far more, on every core at once. Past the limit it may not replay exactly.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=2GiB", "GODEBUG=asyncpreemptoff=1", "TERRACE_TEST_LONG=1")
	output, err := cmd.CombinedOutput()
	return string(output), err
}

// batch is the seeds that one process runs of one test.
type batch struct {
	test         string
	first, seeds int
}

func (o options) faultBatches() (batches []batch) {
	test := o.suite().test
	if o.Replay {
		test = "Replays"
	}
	for first, end := o.First, o.First+o.Seeds; first < end; first += seedsPerProcess {
		batches = append(batches, batch{test, first, min(seedsPerProcess, end-first)})
	}
	return batches
}

// copyBatches gives each seed a process, since one can take a minute.
func (o options) copyBatches() (batches []batch) {
	seeds := o.Copies
	if seeds < 0 {
		seeds = o.Seeds / 20
	}
	for i := 0; i < seeds && !o.Replay && !o.Log; i++ {
		batches = append(batches, batch{"ComeAndGo", o.First + i, 2}) // That test runs half of the seeds that it is given.
	}
	return batches
}

// each runs batches, and hands the output of each to judge until that returns false.
func (o options) each(binary string, batches []batch, judge func(output string, ok bool) bool) error {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, b := range batches {
		group.Go(func() error {
			args := []string{
				"-test.run", b.test, fmt.Sprint("-test.v=", o.Verbose), fmt.Sprint("-test.failfast=", o.Plant),
				fmt.Sprint("-first=", b.first), fmt.Sprint("-seeds=", b.seeds),
			}
			if o.Restores {
				args = append(args, "-restores")
			}
			if o.Calls {
				args = append(args, "-calls")
			}
			output, err := steadily(ctx, binary, args...)
			if _, ran := errors.AsType[*exec.ExitError](err); err != nil && !ran && ctx.Err() == nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if ctx.Err() == nil && !judge(output, err == nil) {
				stop()
			}
			return nil
		})
	}
	return group.Wait()
}
