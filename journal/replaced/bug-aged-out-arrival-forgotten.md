**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# An agent forgot that a late sample had aged out

**Found by** a test that failed in one run of ten, `TestAReceiptIsShortIfTheAgentMayLackWhatItWrote`.

**How it showed.** A loss reached back 53 hours, to a late sample that the agent had deleted since. Its receipt said that it had sent everything again.

**Cause.** Each note of a late sample dropped the notes that were over 51 hours old. The resend itself makes such a note, just before the receipt is signed.
The test passed only if one of the samples that were sent again had aged out meanwhile.

**Fix.** The newest note that has aged out stays.

**Test.** A new case of that test, "and another has come late since", which failed every time.

**Cost.** None.
