# Sending values alone

## The problem

Decoding Remote Write was 57% of a raw node's time: each write built and checked the labels of 1,500 series that the owner knew. The same labels were most of the 145 kB that a host sent each minute.

## Options

| Option | Outcome |
|---|---|
| A session that holds the last batch, as in the prototype | 18 kB, but one new pod or a second shard of the sender breaks it, and the store keeps every label a second time: about 8 GB for the fleet. |
| References, with whole values | Not built. A counter takes 4 or 5 bytes, which alone passes 25 kB. |
| A cache of decoded labels on the store | Not built. It saves no bytes. |
| **References into the period's dictionary, with each value coded against the series' newest sample** | 2.4 bytes a sample. The judge keeps 12 more bytes for a series. |

The chosen one has no session to fall out of step. A continuation states the time of the sample that it follows, and a series has one value at a time, so a match proves the base.
Anything else is answered as stale, and sent again with labels. A series that is in flight is spelled out, so lost replies and retries need no rule.
The cost is that each host spells everything out once after a cut or a takeover, and two writers that alternate on one series make two calls a write.

A first version grew the judge's series from 48 bytes to 56, and a test of a full log showed the smaller tail. Two fields that only a trial or a cut needs moved out, so it is 48 again, plus 4 in an index.
It also failed for a write with over 8,192 known sources, the longest list that a call may have.

## What each further change gained

Processor time by profile, old and new side by side on an overloaded Xeon.

| Change | Gain |
|---|---|
| An agent knows labels that it has checked by a hash of their bytes, and reads a sample's usual layout directly | Receiving 1,500 series: 1.43 to 1.55 ms became 0.75 to 0.85 for version 1.0, and 1.49 to 1.82 became 1.20 to 1.37 for 2.0. 46 allocations for 1,546. |
| Merging segments by runs, and cells read without storing slices | 0.64 of the time of merging, and 0.87 of a cut's |
| A record's series are sorted as numbers, and not as structs | 0.81 of the time of appending, with the cells' shortcut |

## The whole

`BenchmarkFleet/bucket -hosts 5000 -nodes 2 -for 8s`, with its warm-up cut to 16 s, alternately on an idle machine with 32 EPYC cores. The 8 s have no roll-up or cut. Every acknowledged sample was read back.
The first run of the old code timed out while its host was short of processors.

| | 2d896e3 | With all of the above |
|---|---|---|
| Raw nodes' cores | 1.75, 1.97 | 0.93, 1.03, 0.90 |
| Peak memory, MiB | 2,632, 2,552 | 2,265, 2,276, 2,208 |
| Acknowledgement, p99, ms | 227, 241 | 233, 227, 234 |
| Longest write after a kill, s | 15.6, 15.4 | 16.7, 16.3, 16.6 |

So the earlier p99 of 340 ms does not show here, in old code or new. A takeover became a second longer. The extra call for stale continuations may be why, or the benchmark's senders, which now decode each request. Neither was traced.
A takeover also replays its last minute on one core, and in these runs that minute defines every series. Loading during the 10 s of silence was not built: every watcher would hold a log that only one gets.

Eight real agents with TLS, for hosts of uneven size, sent 15.6 to 26.5 kB in each of two minutes, by the kernel's count. The mean was 19.6.
In an earlier run one of three sent 49.7 kB in a minute. That is the size of one spelled-out write more, and was not traced.

## What it broke

- A write with only metadata was acknowledged and never sent, since the client looped over sources. Only the test with a real collector showed it.
- The client remembered ended series up to a 32nd of the ceiling, so an agent with churn grew from 55 to 91 MB. It now thins a source whenever that has doubled, and takes a 128th at most.

## Tried, and still open

A node of 256 MiB answers 503 to a repeat of 400,000 samples. Keeping only the wanted chunks of a window took the request from 76 MiB to 73, and stays.
Giving back the trial's memory while blocks are read took it to 49 MiB, but the node's data then measured 98 MiB and it still failed. That was taken out.
