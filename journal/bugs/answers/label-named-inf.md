# A label named `inf` kept a summary from being built (21.15)

A model testing the clients found it. `max(sum without ("inf") (x))` got a 503 that blamed the store. Installed, it never became ready.

**Cause.** Prometheus prints the labels `inf`, `nan` and `without` bare, and cannot parse that. An agent prints a part of each input, and parses it again.

**Fix.** `dialect.Text` quotes them in lists of labels. Every tree that is parsed again goes through it, the importer's too.

**Test.** `TestALabelWithAKeywordsNameIsParsedAgain` tries each keyword in each kind of list. It failed without the fix.
