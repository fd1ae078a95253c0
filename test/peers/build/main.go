// Command build builds every peer ahead of time, and prints their paths.
package main

import (
	"fmt"
	"log"

	"github.com/pellucid-freight/terrace/test/peers"
)

func main() {
	for _, p := range []peers.Program{peers.Prometheus, peers.Promtool, peers.VictoriaMetrics, peers.VMAgent, peers.VMAlert, peers.Collector} {
		binary, err := peers.Binary(p)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(binary)
	}
}
