**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# Answers warned of a lasting loss, and status listed no problem

**Found by** the independent check of the operator's tools.

**Cause.** Status listed only the losses that an operator can still do something about.

**Fix.** It lists a lasting one as `raw_loss_lasting`, with its times.

**Test.** `TestStatusListsEachLossThatAnswersWarnOf`.

**Cost.** Such a cluster shows a problem for the store's retention.
