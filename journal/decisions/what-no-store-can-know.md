# What no store can know (1.19, the rest of 2.5, the rest of 17.7)

**Replaced in part.** Most of these choices were since made the other way: see [the first start](an-explicit-first-start.md), [the witnesses](who-may-end-a-doubt.md) and [the vote](a-vote-on-a-samples-time.md).

Each of these is two histories that give a raw node the same evidence. They are in [limits A and C](../../docs/known-issues.md#five-limits).
A second model attacked the arguments, and found that most are choices, and not impossibilities: the last column has what was not chosen.

| Case | One history | The other | What would tell them apart, and its cost |
|---|---|---|---|
| The last segments (1.19) | An owner crashes before it stores a segment. No gap is needed. | It acknowledges the segment and crashes, and the bucket loses it. | A note before each acknowledgement doubles the writes, and can be lost too. A gap after every crash refuses queries for 2 minutes. |
| An unmounted volume (1.19) | A first start | A restart on an empty mount point | A flag that every first start must give. An optional `--store-id` was not built. |
| An unknown agent (2.5) | An agent joined after the backup, took a value, and is down. The old store cannot be read. | It never existed, and the write is an ordinary backlog. | Holding every backlog until an admin acts |
| A moved host (2.5) | A known host moved to an agent that is now down. The old store cannot be read. | It stayed, and the write is the head of its queue. | The same. It stops all hosts' fresh samples, which wait behind their backlogs. |
| A fast sample (2.5) | A down agent took a value from ahead of its host's usual clock. A second value comes just at that time. | It did not, and this is the host's fresh sample. | Refusing a failed-over host's fresh samples for 10 minutes |
| Future samples (17.7) | The raw node and a sender are an hour ahead. | All other nodes, on one machine, are an hour behind. | Nothing: shift true time by an hour, and every reading is the same. A 503 is safe in both, but stops [the writes of the second](../bugs/store/a-raw-nodes-clock-alone-decided.md). |

The moved host, the fast sample and the future samples are limits only because good writes must pass: a 503 would be right in both of their histories.
One wrong clock is inside the fault model, so code could refuse those future samples, at that price. The second of a lost segment, and the missing flag at a first start, are choices too.
[The reservations](only-a-word-ends-a-doubt.md) close what can be closed while fresh samples of known hosts pass.

An aggregator that survives the loss may know the unknown agent, and that the host has moved, since it has each source's writers. The store does not ask aggregators, and that is a choice as well.
They are caches that drop their tables when they meet a lost position, and writes do not otherwise depend on them. It was not tried.

An owner at first kept the future times that it had refused only in memory, so after a takeover a repeat of such a value passed as fresh. That model pointed out that the store had the fact, and the roster now keeps it.

## `as_of` needs no vote

The raw node's overruling of its own clock bred two bugs, and the engines' vote none. An `as_of` that is too early is always true, so the raw node now takes the
earliest clock among its own and those of the callers that read heads. That closes the case of an agent that shares its wrong clock. Agents are not asked, or one key could hold every `as_of` back.
The price is that one slow engine makes the `as_of` of a raw node's own answers older than it need be.
