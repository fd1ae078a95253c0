# A shard's side of faster history (designed, not built)

Nothing here has been built or measured, and there is no patch. The tests that both changes must keep passing are on main:
`TestARefusedCopyReachesNoReplyCacheOrFile`, `TestACopyThatTheStoreCannotJudgeIsNotTaken` and `TestDamagedFilesOnlyCostACall`.
Paths are under `internal/role/aggregator`. A *swath* is some summaries over a fixed stretch of time, which a request names in `Along`.

## 1. Confirm beside the calls

`fetchOf` holds its turn while `unusable` has the store confirm an agent's copy. A prototype that merged first and confirmed meanwhile took a day's
history from 456 s to 101 s, on an aggregator 70 ms from the store.

- In `gather`, unless the priority is `Newest()`, make a value that collects confirmations. Pass it through `fetchOf` in the `share`, and not in the context.
  The newest panes go into `contributor.cache` as each reply comes, so they must still be confirmed first.
- `unusable` then starts `history.usable` in an `errgroup`, and returns at once. It does so before the reply is merged.
- `gather` returns the merge only once the group has ended with no refusal and no error. Otherwise it tells `declined`, and merges again, confirming each reply first.
  The shard's cache and archive are filled only from what `gather` returns.
- Merge under the group's context. Otherwise, while the store is down, each retry has every agent evaluate for nothing.
- The loser of a race may still be running when the merge ends. Its reply is not used, but it must not add to a group that is being waited for.
- Still to write: a test that all of 20 agents are called while the store is paused, and a planted bug in which the verdicts are ignored.
  `TestAnAgentThatIsAheadOfTheLogGivesNoPanes` is the story to try for it. The planted bugs quote the call of `fetchOf`.

## 2. A swath in the archive

Today a shard archives only whole five-minute windows that are still in memory 200 ms later, and no coarse panes. A row's key is its exact list of wants,
so a request for part of a bundle finds nothing. And a request that misses memory reads all of `Along`.

- Key a row by the plan and `pull.TogetherWith`. It has a list of files. A file is one evaluation of one bundle, with an offset and a checksum for each want, and the times that are still valid.
  One file for a whole swath would need counts of references, and gain little.
- To serve a bundle, take from a file only the times at which it has **every** want that is asked for. If one part is damaged, use none of that file. This keeps the rule of `pull.Bundles`.
- `fetch` enters the file as unwritten before it calls any agent, under the shard's lock, so that each round cuts it. It writes before it returns.
  It sets `Reflects` then, and only if its view still keeps the archive current.
- In `panes`, give `companions` only what the archive lacks of `Along`, and nothing if it has all of `Wants`. The memory cache already makes other requests wait for one evaluation.
- **Cut whole windows, and keep the present path for live panes and short repairs.** A host that is always late has minutes repaired in each round, of which the next round leaves one pane.
  With exact cuts that would be 8,640 files a day for each bundle.
- Keep files of panes older than 26 hours for an hour after they are written, for plans with a longer history.
- Keep `maxArchived`, since the index is rewritten whole every two minutes. Raise the format to version 3.

## 3. The shard's pace

A limit of two or three swaths at once for each shard would let one plan's slow summaries hold up all others. Measure first whether memory needs it.
Then try `HistoryFanOut`, the 24 turns and `callsPerSecond` with `compare run far`.
