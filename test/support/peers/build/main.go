// Command build builds peers ahead of time, and prints their paths. Its arguments name them, and the default is all.
package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/test/support/peers"
)

func main() {
	all := []peers.Program{
		peers.Prometheus, peers.Promtool, peers.VictoriaMetrics, peers.VMAgent, peers.VMAlert, peers.Collector, peers.Cortex, peers.LabelProxy,
		peers.FirstRelease, peers.SecondRelease, peers.ThirdRelease, peers.FourthRelease, peers.FifthRelease, peers.SixthRelease,
	}
	chosen := all
	if len(os.Args) > 1 {
		chosen = nil
	}
	for _, name := range os.Args[1:] {
		i := slices.IndexFunc(all, func(p peers.Program) bool { return path.Base(string(p)) == name })
		if i < 0 {
			log.Fatalf("%s is no peer: give the last part of one of %v", name, all)
		}
		chosen = append(chosen, all[i])
	}
	var builds errgroup.Group
	for _, p := range chosen {
		builds.Go(func() error {
			binary, err := peers.Binary(p)
			if errors.Is(err, peers.ErrNoHistory) {
				log.Printf("skipped: %v", err)
				return nil
			}
			if err == nil {
				fmt.Println(binary)
			}
			return err
		})
	}
	if err := builds.Wait(); err != nil {
		log.Fatal(err)
	}
}
