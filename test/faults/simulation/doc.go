// Package simulation runs the real agents, aggregators, engines and controller in one process, in simulated
// time, over a network and disks that fail as a seed dictates. It checks every answer on the way.
//
// A plain go test runs a few seeds. The program in ./run runs many, and makes each replay exactly.
package simulation
