// Package history holds the history checker. It records what clients send to real processes and what they get back,
// while the processes, their disks, their clocks and the network between them fail. Then it judges each promise.
//
//	TERRACE_TEST_LONG=1 go test ./test/faults/history -v -timeout 30m -seed 7
//
// It needs Linux, root, and the ip, nft and minio commands. It makes its own network and mount namespaces, and changes
// nothing outside them.
package history
