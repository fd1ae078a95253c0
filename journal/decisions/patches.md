# Sending what differs

## Problem

One late host makes minutes of its shard's panes stale, and the engine pulls them all again, with their keys. Nearly every value is the one that it had. Three quarters of the steady bytes into engines were such repeats.

## Options

| Option | Why, or why not |
|---|---|
| Send the late host's own share, to be added | Smallest, but a repeated or lost message would count it twice or never. |
| Seal panes later | It costs freshness, and hosts are up to two minutes late. |
| A difference of bytes against the last few replies | An earlier trial: 1,020 to 239 kB/s. Both ends keep copies of whole replies, and it needs each pane to have the same bytes in every reply, which rules out coding against the pane before. |
| New values for the keys that changed, against panes that both ends remember (37c6ccc) | Kept. What is remembered shares its memory with the caches. |

A patch turns back into the sender's block before any cache or merge sees it. So freshness, completeness and bundles are decided exactly as before.

The two ends agree by a digest of what they remember, not by a sequence number. A number would say that the same messages had passed, and a digest says that the same bits are held. Values are sent XORed
with remembered ones, so any difference would corrupt them silently. With a digest, a lost reply, an eviction, a restart and a failover are one case: a whole reply.

There is no sparse form. An unchanged value is already a tag of four bits in a [column](../../docs/formats/block.md#columns), and zstd removes the runs of those. A native histogram or a sketch is left out if it is unchanged, and is otherwise sent whole.

## What it gains

Bytes into all engines, with 1% of hosts late and no queries. Each is one run of one or two minutes. The same format gave 6.4 and 7.5 MB in two of them.

| Fleet | Build | MB a minute |
|---|---|---|
| 100 thin hosts, 2 engines, loopback | Before | 6.4 and 7.5 |
| | The new columns alone | 5.9 |
| | And patches | 1.7 |
| 1,000 thin hosts, 4 engines, 15 machines, the same minute and seed | The release | 101 |
| | 1301561 | 14.4 |
| 100 full hosts, 4 engines, one machine, whole packets | The release | 18.3 |
| | 856b23f | 6.4 |

The aim was a quarter. With ten late hosts it is 14%. With one, fewer of the bytes were repeats, and it is 35%: new panes are the floor.

## What it costs

On the 1,000 hosts, aggregators took 25 core-seconds in that minute, where the release's took 16, and engines 8 for 9. The builds differ in much else, so that is an upper bound on what patches cost.
An aggregator gives a sixteenth of its budget to what it remembers. If that is too little, replies are whole.
