# An agent that wiped its samples during a resend vouched for them (bug 2.14)

A model following earlier leads found it. An agent found damage and wiped its samples while a resend was on its way. Summaries then gave 0 of 26 points, even after a rebuild.

**Cause.** The resend's receipt was applied to the holding that the wipe had made anew, which then counted as having that record's samples.

**Fix.** A resend notes its holdings before it reads samples, and applies receipts to those alone. Comparing the era was rejected: that also rises when another log reports a loss, and a receipt dropped then would leave samples in no journal. Writes add their samples with the receipt, and fetches check the era, so neither has this mistake.

**Test.** `TestAnAgentThatWipesDuringAResendVouchesForNothingItLacks` fails without the fix. The case that first showed it is `wipe-during-a-resend-leaves-summaries-short.py`.

**Cost.** The agent fetches those samples from the store again.
