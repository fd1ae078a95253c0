# Searching for a plan

## Problem

Queries interact. One finer summary can serve several of them, a roll-up saves scanning but costs every agent a pane,
and a sketch that stays on the agents takes room from the next query. Plain bottom-up placement looks at one query at a time.

## Options

Each site of a query is a demand with a few options, and each summary has a few placements. Three ways to choose
were run on 400 seeded cases: two to four queries over two metrics, label sizes from 1 to 150, and budgets drawn so
that they often bind. A plan exists in 302 of them.

| Method | Finds a plan | Within 10% of the best | Median | p90 | Worst |
|---|---|---|---|---|---|
| Exhaustive | 302 | 302 | 1 | 1 | 1 |
| Greedy: own summary, equal ones shared, lowest tier with room | 289 | 174 | 1.035 | 1.78 | 3.44 |
| Local search | 302 | 302 | 1.000 | 1.000 | 1.017 |

These are from the first cost model. With measured cells and arriving blocks, a plan exists in 278: the search finds
all, at worst 1.091, and greedy finds 258, 154 of them within 10%.

All three are in `internal/planning/planner/search_test.go` (36799e0). They share the options and the cost model, so this
measures the search and not the model. Greedy wrongly refuses 13 plans, which matters more than its cost.

The local search moves one demand, one placement, or all demands onto or off one summary. The last two moves exist
because a shared summary pays only once several demands use it. Overflow has a price that starts low and rises
fourfold a round, so the first thing to give way is what frees the most memory for the least. An integer program was not
tried: there was 1.7% left to win, and planning must take under a second.

## What went wrong

- **Scanning was too cheap.** At 20 ms of waiting for the price of one more summary, `sum by (service)` was served from
  20,000 groups by service and route. Fleet-wide CPU dwarfs one request's, but the request's latency is what counts.
  It is now 2 ms.
- **The wait then outweighed raw.** It grows with a summary, and the price of raw was constant, so a large enough
  summary would lose to raw with room to spare. The wait's price now levels off at a quarter of raw's.
- **Assumed sizes made sharing look free.** On an empty three-agent cluster the planner dropped every roll-up, and served
  `topk` from all series, because 12 series were assumed. Users install first and write afterwards. Reading a finer summary
  of unknown size is now priced like keeping it.
- **Backfill has no price.** `sum(x offset 1w)` shared `sum(x)` by keeping eight days of it. An offset longer than the
  history now gets its own summary.
- **The byte formulas listed every grid time** to count panes. Planning 1,000 queries did not finish in a minute.
  With arithmetic, and each summary's loads remembered, it takes 0.21 s.
