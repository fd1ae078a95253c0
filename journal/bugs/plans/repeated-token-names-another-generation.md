# A repeated token got another generation's number (5.16)

A model testing the guards found it, with repeated-token-names-another-generation.py.

**Cause.** The token's result was stored with the install. The first reply was worked out later, after the small plan had been staged.

**Fix.** If the reply differs from the stored result, or says that the install waits, it is stored before it is sent.

**Test.** `TestARepeatedTokenGetsTheFirstResultOfAnInstallThatWaits`.

**Cost.** One more record for such an install, and an optional field. A repeat still lacks `changes` and `unseen`.
