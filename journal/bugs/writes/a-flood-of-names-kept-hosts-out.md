# A flood of host names kept real new hosts out (1.17, fixed in part)

What is said here to be left has since been built: see [ended sources](../../decisions/ended-sources.md).

**Found by** the authors of 0.4.0. While a flood went on, it took each bit of room as that was let out, so no real host behind the same agent got in.

**Cause.** A source takes memory until retention removes it, and nothing told a real new one from a flood's.

**Fix.** A real host keeps sending. A table of 1 MiB remembers since when each refused name has asked, and a twentieth of the room opens to a name as it waits, all of it after an hour.
One threshold would let a flood whose names last a little longer take it all. With a slope, a host needs only to outlast the flood's names.

**Test.** `TestRealHostsGetInWhileAFloodThroughTheirAgentGoesOn`. Before, all 20 hosts were still refused after 5 minutes.

**Cost.** The room that is let out over the retention falls from 15% to 10%.

**Left.** Such a host's first scrapes get a 400, as `TestANewHostIsTakenDuringAFloodThroughItsAgent` shows. No bounded store can avoid that: up to then, the host's history and a flood name's are the same.
A flood whose names all keep coming is just too many hosts, and takes the new share too. Dropping a flood still frees nothing before retention.
That needs aggregators that do not list idle sources, which was not built.
