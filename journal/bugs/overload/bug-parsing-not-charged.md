# Patterns and look-ups passed an engine's ceiling, and `format_query` did not end

**Found by** the independent check of overload.

**How it showed.** Sixteen queries of 11 kB, each with a pattern of a million instructions, took an engine with a ceiling of 832 MiB to 1,446 MiB. Six look-ups with 110,000 matchers took it to 1,192 MiB.
One `format_query` with 3,000 nested calls held a core for minutes after its client had left.

**Causes.** A query was charged by the length of its text, though its patterns' compiled size was known. Look-ups, `format_query` and `query_exemplars` were not charged at all, and look-ups had no limit on tokens.
Prometheus's formatter prints each subtree again at every level above it.

**Fix.** `query.ChargeParsing` comes before every parse of a user's text, forwarded queries included, and adds 200 bytes for each instruction. The cache of bindings and reads from another engine weigh patterns too.
All `match[]` together have the limits of one query. A query whose length times the square of its depth is over 2^28 is not formatted.

**Tests.** `TestAPatternIsChargedForItsRepeats` in `internal/execution/query`, and two cases of `TestRefusals` in `internal/serve/api`.

**Cost.** A look-up with over 1 MiB or 10,000 tokens of selectors now gets a 400. A query with a backslash or a counted repeat is lexed once more at each request.
