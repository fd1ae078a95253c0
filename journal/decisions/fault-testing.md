# Faults on real processes

## The problem

The simulation runs the real protocol, but its store, disks, clocks and network are models, and were written with the same
assumptions as the code. A second check had to use only what a client sees. It was written by someone who had not written the system.

## How faults are made

| Need | Options | Choice |
|---|---|---|
| Partitions | A TCP proxy for each node; a network namespace for each node; one namespace with a firewall | The firewall. A node advertises one URL to all callers, so a proxy cannot tell who calls, and it acknowledges packets that a broken link would not. Addresses beyond loopback need certificates. Each node runs under its own group id, which nftables copies to its connections. The price is root. Only this option was built. |
| Clock steps | libfaketime; time namespaces; a flag; a build overlay | The overlay, which adds an offset in `time.Now`. Go reads the clock without libc, time namespaces leave the wall clock alone, and a flag would miss the TSDB and etcd. The first build takes 25 s on 32 cores. |
| Liveness | Deadlines; holding the fault | A fault stays until each unharmed host has an acknowledgement and each unharmed engine a fresh summary. That held on a machine with a load average over 300. |

Silent drops mattered. The hang below shows only when a connection is neither answered nor reset.

## What the fleet checker lacked

- It counted every refusal as a failure, so it could not run through an outage. Each fault now names who may refuse or fail.
- Its rollouts installed the same queries again. Panes of two such generations are equal, so mixing them could not show.
  Each install now shuffles and adds queries.
- It did not judge `sources_behind`, or whether a generation was active.
- In a small cluster the planner puts every summary on every engine. Three engines never forwarded a read; four engines and nine shards do.

Five bugs planted in the protocol each gave 19 to 147 wrong answers in one fault of under a minute.

## What it found

| Symptom | Cause | Why earlier tests missed it |
|---|---|---|
| 261 of 14,267 answers were wrong on separate machines. Those shown had an `as_of` 300 s in the future. | An engine corrected a stepped clock only at its next round. It now runs on the monotonic clock. The same schedule then gave none. | The simulation allowed an engine its own clock's error. |
| One raw p99 in 40,000 answers was 0.1% off. | Streamed reads sent a head chunk's bytes, and the TSDB applies isolation only in its iterator. The answer had half a scrape. | Needs a read within the milliseconds of a commit. |
| Raw queries hung past 30 s across a dropping link. | The probe for a silent store took its own dial timeout for an answer. | A paused store still accepts connections. |
| No summaries while the controller was down, if it died just after an install. | New generations and roster changes shared one marker, so a node that missed the install distrusted its rosters. | The simulation requires summaries only after the faults end. |
| Good writes got 400 with Cortex. | Cortex turns `-0` into `0`, and the read-back saw a conflict. | The fleet's data had not been sent to Cortex. |
| One raw query in 40,000 was refused by a healthy Cortex. | Its answer was cut short, probably by the balancer in front. Such a read is now tried once more. | It is rare. |
| `terrace up` never became ready with 250 agents. | Once, a machine's outgoing ports began at 16384. Once, two clusters drew the same port. | Small clusters. |

## A rule that was too strict

With Cortex, one answer in 41,000 showed half a scrape too. No client can prevent that, and Terrace promises nothing about a write
before its acknowledgement. So for Cortex alone, an answer that fails is judged again with each series of such a write in doubt by itself.
That has a cost: while an agent is paused its writes stay in flight, and the second pass excused 9 of the 20 wrong answers of the
planted double count. It still caught all five bugs. The embedded store keeps the first rule, and was mended to meet it.

The second pass still takes one state of each series, so it never admits two copies of a sample, and a doubled host in a sum or a count
is caught. But buckets in doubt one by one leave a quantile a wide interval, every part of which some torn write could give.
What tells a fault from a torn write there is how often it shows: 9 answers in 249, against 1 in 41,000. So the history checker fails a
cluster in which more than 1 answer in 200 needs the second pass.

## Wrong guesses

- The first mended engine clock read the wall clock and then its own, and took the gap for a difference. At a load average
  of 400 one raw answer had an `as_of` 7 ms before its request. The wall clock is now read between two readings of the other.
- Corrupt and restored disks looked the likeliest to fail. None did.
- An engine fell to raw the instant a partition began, which looked like a clock bug. It did not hold those summaries.
- Two planted bugs first ended with SIGHUP. That was the kernel hanging up an orphaned process group with a stopped member.

## Rings, and a second value

Once agents stopped reading Cortex before most writes, nothing under faults sent a conflicting sample, so nothing would have noticed a wrong shortcut.
The fleet's model has one value for each sample, and teaching the checker a second looked costly. It needs none: a rival that contradicts only
acknowledged samples must always be refused, so the model stays true and every existing check applies. With the controller's word on
ownership ignored, Cortex answered 200 to all five second values and then showed them in place of the first.

Three failures of the first runs on rings were the checker's own:

- It expected one wording for a conflict, and there are two.
- All controllers were killed in the instant after an agent started on an old disk, and that agent's writes waited, as documented. A fault had
  counted as mended on a write from just before. The next one now waits for a write from after, and no excuse is longer for it.
- Paused replicas vanished without a word. It was SIGHUP again: nodes had process groups of their own, and replicas did not.

Reading the client against Cortex's errors found two answers that were retried for ever: a 429 to a request above the burst, and a 413 to a single series.
Halving alone would not mend the first. Each try would spend the burst on the same first parts and fail at the next, so the parts wait for their turn.

The first run of all three stores at once passed on two and lost its paused replicas on the third. The next, with seed 8647, ran the machine out of memory, and
failed on queries that timed out or were refused. It gave no wrong answer. Aggregators held up to 1 GB each for three hosts, which looked like a new leak.
One cluster before and after the day's last changes had 640 and 650 MB: it is the cache of merged history, which fills with each generation, within
its budget. The rings now run by themselves, and the same seed, limits and load pass.

## Agents as readers

The first run of all faults after queries moved to the agents (73b577c, seed 60173, twelve 8-core machines) made 563 faults. It had 459,130 right answers and 233 wrong,
and one of 53.4 million samples was changed.

| Wrong | Cause | Fix |
|---|---|---|
| 6 | Each time that a direct write's source was taken in, its claim was made anew. A reader from before the first time was sent back only to the last marker. | a064916 |
| 152 | After a power cut, an agent that had just become a source's deputy filled its copy from the hole. This is inferred from the logs. Only agents' reads were not refused. | 8a87690 |
| 73, and the sample | An agent compared a second value with the hole, and took it. | 8a87690 |
| 2 | Most likely a memo of coarse panes that shared its name with that of live ones, and lacked ended series between whole minutes. It was not reproduced here. | be35586 |

The last was nearly missed. The dashboard asks for long windows only at the newest time, so a wrong pane was in sight for 15 s. The load now has graphs of them.

Wrong guesses: the first was blamed on the restored agent under which it showed, and the second on the rule that keeps panes fresh after a loss. The last was taken for a torn read.

The checker had faults of its own:

- It let a raw answer lag only `via` agents. The promise goes by the plan, and such a request may fall back on the store. That gave 36 false alarms, and let other requests lag unnoticed.
- It allowed a warning of a destroyed agent for only 5 minutes, and then any warning at all. A torn log takes late samples of hours before, so the warning is right for longer. Its text and count are now checked.
- A client that reused the port of a dropped connection inherited its firewall mark, and was cut off.
