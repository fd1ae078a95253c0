// Package ledger tests the log store from outside, on real processes. Its clients record all that they send and are
// told, and every answer is checked against that record. journal/measurements/store-promises.md lists the promises.
//
// It runs with TERRACE_TEST_LEDGER=1, and all of it needs -timeout 1h. CI runs three quick tests.
package ledger
