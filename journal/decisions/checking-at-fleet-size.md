# Checking at fleet size

## The problem

A run of 40,000 hosts takes about 1,000 cores, so the machines must be given back before anything is checked. Only 64 MiB
can be brought back at a time. The check then has about 80 core-minutes, which is 120 ms for each host and its 150,000 samples.
All figures are from a machine that was busy with other work, and those at full size are on synthetic records.

## The newest steps cannot show one agent

The earlier runs checked the newest one or three steps of each fleet total. By arithmetic that is not enough at 40,000. Each of 400 late
hosts has about one scrape in doubt between an answer's `as_of` and its end, and a scrape moves a 5-minute rate by 4%. So the newest
two minutes of `sum(rate(...))` are uncertain by about 16 hosts. Now every step of every total is checked, and the report counts
the totals that had a step with no doubt.

The test that drops and doubles the quietest host passed with 1,000 hosts and **failed with 40,000**. There the quietest host had come out of
a gap 45 s before the end, so it was in no step without doubt, and added 0.2 requests a second. The rate cannot show such a host. The
three counts do. The test now plants both kinds: the quietest host of three minutes ago must fail all four totals, and the newest the counts.

## Where the time goes

| Option | Result |
|---|---|
| One engine query for each leaf and host (until `9d2e98e`) | 165 s of CPU for 250 hosts with an hour of data. A bucket's rate was computed again for each grouping and filter. |
| One for each fragment, with filters and groups applied to its result | Chosen. 78 s. The 5,052 leaves of a long run have 30 fragments. On a real run's 82,359 answers both accept all, and count the same 4,179,347 exact points and 64,605 intervals. |
| Our own `rate` in place of the engine's | Not built. The engine is 69% of the time, but it is the oracle. |
| Check a random share of the answers | Not built. Cost follows the times that are evaluated, and a few graphs already hold them all. |
| Check all answers at a share of the times | Chosen. |

At 40,000 hosts and 20 minutes, the totals with next to nothing else took 21 minutes of CPU. With one time in 17 the check took 52, and touched 76% of 369,000
answers. A trial put one time in 7 at 67. The first few times cost the most, as each of 1,500 series must be built and read whatever the number of steps.
Most graphs are therefore checked at an older step only, and the report says how many.

The stride comes from trials on 200 hosts, whose spacing shares no factor with that of the late hosts. The trial said 49 minutes, and evaluating took 48.

## Wrong guesses

- *A trial's wall time will do.* On a busy machine, one time in 7 measured 476 s and one in 97 measured 472 s, so the check chose totals
  only. It now uses CPU time, and `--within` assumes idle cores.
- *A graph with a sampled step has been checked.* At one time in 199, 130,449 answers counted as checked, most on a step before the first
  sample, where they were rightly empty. Such times are no longer taken.
- *The senders' CPU can be cut.* Holding Remote Write 1.0 labels as numbers took 1,000 hosts from 390 MB to 135 MB, but side by side the
  CPU went from 0.138 to 0.145 cores. Encoding is a sixth of that. The whole is a sixteenth of what the agents use, so it was left.
- *Hosts on round times are harmless.* One in 16 would have been 2,500 writes in the first millisecond of each minute.

## Getting the answers back

An answer averaged 73 kB with 500 services and 20 minutes of canned data, so a minute at 5,000 a second is 22 GB. A response is cut after its data.
The tail, with all its claims, is always kept, and so is the data of totals. Other data is kept while a budget lasts, and any later answer with the
same data comes free. Three size classes have equal budgets, or the 6% of answers that are near a megabyte would take it all.

A record in compressed CBOR columns was 789 kB for 1,000 hosts and 25 minutes. Storing each byte of a number in its own plane made it 514 kB.
Rounding to milliseconds would save more, but the saved record would then excuse more than the live one.

A driver that began cold at 10,000 a second, against a server that was also cold, piled up 10,000 requests and took 5 s to recover.
Reached by steps, with its connections kept, the same rate had a p99 of 5.5 ms.

## A lost engine

A lost machine resets no connection, so a request to it waited out the 30 s timeout, and earlier runs took that engine off the list by hand.
A timeout on each request would also move slow requests, and double the load just when the engines are busiest. So the driver goes by silence:
an engine from which neither an answer nor a health check comes for a second loses its requests. With one of two engines frozen, 20 of
769 requests were moved, the slowest took 998 ms, and none failed.
