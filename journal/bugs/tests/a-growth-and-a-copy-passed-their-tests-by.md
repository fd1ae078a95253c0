# Two tests that missed what they were for

CI failed on both at f1064ec8. Neither showed a wrong answer. A reviewer who had not written the change accepted each.

## A summary grew while it was measured

`TestASummaryThatGrowsStopsAlone` writes 250,000 groups in 250 requests, and expects the next generation to send the query to raw samples.
A controller measures a guessed plan 5 s after its install. On a busy machine that fell in the middle of the write, and the part that it saw still fitted.

With a pause after 60,000 groups, generation 3 was the one that demoted the query, so the system does get there. With 4,000 to 30,000, or 120,000 and more, generation 2 did.
We first suspected that plans now share measurements. This one does not go through those.

The test now pauses the controllers during the write, and keeps all its assertions. **No test covers the path through generation 3,** which the reviewer asked for.

## A copy went round the root

`TestARootServesNoMergeThatALateWriteHasTouched` stopped catching its planted bug. Its second engine now copied the panes from the first, before the late write, and so never asked the root.
The test now loses those requests too. It catches the bug again, and passed 20 times without it.
