// Package ledger tests the log store from outside, on real processes. Its clients record all that they send and are
// told, and every answer is checked against that record. journal/store-promises.md lists the promises.
package ledger
