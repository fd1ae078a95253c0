// Package rig starts Terrace's processes and makes them fail. Every test on real processes, and terrace-fleet, goes through it.
//
// There are two ways to get nodes. A Cluster is a terrace up, which restarts its own nodes. A Site runs each node itself,
// so each can have its own binary, flags, address and disk, and can stay down. Faults on a process or its disk are methods
// of Node and Disk, and work on either. Faults on the network need a Site in a process that has called Isolate.
// Such a process can also put clusters on the machines of a LAN, whose links have limited speed.
//
// The rig signals only the processes that it started, or that its terrace up did.
package rig
