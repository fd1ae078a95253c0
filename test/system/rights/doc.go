// Package rights tries every call and route of every role with every kind of credential.
//
// rights.txt says who is let in. The list of calls and routes comes from the running nodes, so a new one fails the test until it has a line there.
package rights
