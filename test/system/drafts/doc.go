// Package drafts writes seeded, random drafts of recorded series, and checks that every way of reading them shows what a
// naive twin does, which simply overwrites its points.
package drafts
