# Stand-ins yield to an agent that is fetching its samples (25.4)

## The problem

When 200 agents came back on empty disks, five-minute windows were late for three and a half minutes. Rough patches of the priorities had not helped, so the case was profiled.

The raw nodes spent 94% of their time serving reads, for over two minutes. By estimate, the agents needed about a quarter of that. The rest was the same samples, read again and again:

1. An emptied agent failed each call at once, and any failed call started a stand-in. So each host was read for its progress in every round, and for each class of panes.
   Reads for progress alone took half of the aggregators' time at first.
2. Those reads were urgent or live. The agent's own first read was 40 minutes long, and so counted as a repair. A read takes a turn for each 64 KiB, and
   a repair goes first only after waiting 5 s. So the one read that would have ended the stand-ins got a buffer every few seconds.

Being late made more work, and that work kept the agents late.

## Options

| Option | What is known | Outcome |
|---|---|---|
| Only raise the priority of the last 21 minutes | A prototype. No better than before: stand-ins still took the store, and short windows need 30 minutes. | Part of the choice |
| The agent holds the call until it has fetched | Not built. It is then just slow, but a crowd that shares the store ends all at once, after a longer quiet than any hedge waits out. | Rejected |
| No stand-in for such an agent | Not built. One host with a new disk would hold up the fleet's day-long windows for as long as its backfill takes. | Rejected |
| **The agent says that it is fetching, and such stand-ins take turns at one gate** | Below | Chosen |

An agent answers `fetching` only if a backfill is all that it lacks, and its last one has not failed. Otherwise it fails as before, and is stood in for at once.
An aggregator has one place for each priority and class, and those stand-ins read as repairs. So a lone agent is replaced at once, and the store's
extra work no longer grows with the number of agents. A stand-in that began while the agent was down is withdrawn at its first such reply. A user's query waits at no gate.

## Measured

`test/faults/outages`, scenario `emptied`. One run of each, on a machine with other work.

| Build | Five-minute windows are fresh after | All windows | Dated answers | p99 |
|---|---|---|---|---|
| Before | 213 s | 224 s | 8,377 of 11,709 | 2,001 ms |
| A gate for each shard's pull, and the last 20 minutes first | 85 s | 85 s | 2,127 of 6,157 | 663 ms |
| A gate for each aggregator, the last 30 minutes first, and fetches that keep their work | Never late: 55 s behind at most | 74 s | 269 of 6,155 | 112 ms |

The last row also has the raw nodes' [spare cores](spare-cores.md). Its changes were not measured apart.

## Wrong guesses

- **Twenty minutes are enough for short windows.** That is what progress needs. A pane of the class `Minutes` may look back 15 minutes, be 3 old, and needs 12 more to rule out
  a replica's samples. So short windows waited for the second read, behind everyone's history.
- **One stand-in for each pull is few.** This fleet has 24 shards, so it was nearly a hundred.
- A record that an agent first heard of from its aggregator voided its whole backfill, and a busy agent hears of most that way. Now only that record's times are fetched again.
  This was found by reading, and shown by a test. How often it happened in the runs is unknown.

## Where it does not help

The script that found 25.4 gives all 200 agents one core, and still fails. It needs 135 of 150 probes to be fresh. The code before had 98, and this code 33, 94 and 57.
Other tests shared the cores in the first two of those runs, and the machine was overloaded in at least those. In all three the agents' core was full throughout, while the raw nodes' mostly was not.
So this may be worse than before where agents are short of cores: stand-ins then took work off them, and the gate now leaves the store idle.
A gate that widens while the store has spare cores might serve both cases. That was not tried.

## What is left

A log of every read showed each agent reading each span once. The limit is now the raw nodes' speed: about 25 s of their core for everyone's last 30 minutes,
half of it to encode the tail as chunks. The first 20 s still go to stand-ins that began while the agents were down or starting, on two cores for 200 processes.

An agent that said `fetching` for ever would be served through the gate, so a whole fleet of those would be served one at a time. A fetch that yields nothing
for 30 s fails, and the agent then stops saying so. A store that answers "busy" for good is the exception, and it would refuse the stand-ins too.

## Hosts that are gone

A stand-in for a silent host looks 2 minutes ahead. All hosts of a lost region used to run out at the same pane, which made long windows 39 s late every 2 minutes.
Each now has its own phase, and the most was 22 s. A day's window still cost reads for a day.

[Forecasts](forecasts-of-gone-hosts.md) have since ended nearly all of those reads.

## The order of refills

Two things were still missing. Both were found by reading.

- **A priority is only a head start.** A repair's turn goes first once it has waited 5 s longer than an urgent one. With hundreds of agents on one raw node every urgent turn waits
  that long, so days would be read beside the last minutes. Now a fetch of older samples does not begin while urgent fetches have every core, except for one at a time.
- **A refill that no pane needs counted as live work,** and made queries yield to it. That is the second day of a copy, or the history of a rollout. It now has the spare cores, and the agent
  breaks it off when a served pane needs other samples.

Giving all older samples the spare cores was rejected. The stand-ins for long windows are live work, so they would have starved the very reads that end them.

## A busy agent fetched its own writes

The script with 200 agents on one core still failed, so every read of the store was logged. Two minutes after their backfills, agents were still reading a few minutes each, about 200 times in 30 s.
A starved agent got an aggregator's call before its own write's receipt. It waited half a second, and then fetched that record from the store, with the labels of all 1,500 series.
Meanwhile it said that it was fetching, which brought a stand-in. It now waits up to 15 s for the receipt, and such reads fell from about 730 in a run to 73.

**That did not move the script's score,** which was 111 of 150 both times. All agents had been sent their last 30 minutes after 25 s, and the first fresh pane came after 90.
Their core was full throughout. In the first minute, fetches took 30% of it, the senders' writes 17%, collecting garbage 16%, and starting the processes a tenth.
Then one agent's older samples and long windows compete with another's short ones, which no agent can know of. Real agents have a core each. The order of refills was not measured apart from the machine's load.
