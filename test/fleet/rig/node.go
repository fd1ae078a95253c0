package rig

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"
)

// DirectWrite is the query string with which a raw node takes samples that pass no agent.
const DirectWrite = "?direct=true"

// Node is one process of Terrace, through all its restarts.
type Node struct {
	Role, ID, Region string
	// URL is the base of the address for clients, and WriteURL is where an agent or a raw store takes Remote Write.
	URL, WriteURL string
	// PeerURL is where other nodes reach one of a Site. Change it for a node that has certificates.
	PeerURL string
	Disk    Disk
	// Binary and Flags take effect when a Site next starts the node. The flags come after those that the Site gives.
	Binary string
	Flags  []string

	supervisor supervisor
	// number and child are for a Site. The number is the last part of the node's address.
	number int
	child  *Child
}

// supervisor is what runs a node.
type supervisor interface {
	signal(*Node, syscall.Signal) error
	restart(ctx context.Context, n *Node, end syscall.Signal, change func() error) error
}

// setURL gives the node its addresses.
func (n *Node) setURL(url string) {
	n.URL, n.PeerURL, n.WriteURL = url, url, url+"/api/v1/write"
	if n.Role == "raw" {
		n.WriteURL += DirectWrite
	}
}

// Signal sends a signal to the node.
func (n *Node) Signal(signal syscall.Signal) error { return n.supervisor.signal(n, signal) }

// Pause freezes the node, and returns once its disk is still.
func (n *Node) Pause() error {
	err := n.Signal(syscall.SIGSTOP)
	time.Sleep(200 * time.Millisecond) // Calls to the kernel that are under way still finish.
	return err
}

// Resume ends a pause.
func (n *Node) Resume() error { return n.Signal(syscall.SIGCONT) }

// Paused keeps the node frozen while a function runs.
func (n *Node) Paused(meanwhile func() error) error {
	if err := n.Pause(); err != nil {
		return err
	}
	return errors.Join(meanwhile(), n.Resume())
}

// Restart ends the node with a signal, and returns once it has been started again. It may not be ready yet.
// A change, unless nil, is made to its disk in between. Under terrace up, a node whose disk changes always ends by SIGKILL.
func (n *Node) Restart(ctx context.Context, end syscall.Signal, change func() error) error {
	return n.supervisor.restart(ctx, n, end, change)
}

// Kill restarts the node as after a crash.
func (n *Node) Kill(ctx context.Context) error { return n.Restart(ctx, syscall.SIGKILL, nil) }

// Wipe kills the node, and restarts it on an empty disk.
func (n *Node) Wipe(ctx context.Context) error { return n.Restart(ctx, syscall.SIGKILL, n.Disk.Wipe) }

// Nodes is a list of nodes. Its methods return new lists.
type Nodes []*Node

// Where returns the nodes that pass a test.
func (nodes Nodes) Where(keep func(*Node) bool) Nodes {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !keep(n) })
}

// Of returns the nodes of a role.
func (nodes Nodes) Of(role string) Nodes {
	return nodes.Where(func(n *Node) bool { return n.Role == role })
}

// Without returns all but some nodes.
func (nodes Nodes) Without(these ...*Node) Nodes {
	return nodes.Where(func(n *Node) bool { return !slices.Contains(these, n) })
}

// PeerURLs returns the nodes' URLs for other nodes.
func (nodes Nodes) PeerURLs() (urls []string) {
	for _, n := range nodes {
		urls = append(urls, n.PeerURL)
	}
	return urls
}

// URLs returns the nodes' base URLs.
func (nodes Nodes) URLs() (urls []string) {
	for _, n := range nodes {
		urls = append(urls, n.URL)
	}
	return urls
}
