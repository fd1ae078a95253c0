# Status never named the ending certificate of an agent without sources

**Found by** the independent check of the guards.

**How it showed.** A standby agent had 10 hours left, and status listed no problem.

**Cause.** Status learns of certificates from the calls that nodes make. Nobody calls an agent that has no source, or any agent while no plan is installed.

**Fix.** The leader pings the agents in turn, ten every 5 s, and keeps pinging those that it found near their end.
Recording the end at enrolment was the other way. An idle agent does not enrol again when its files are renewed, so that warning would have stayed.

**Test.** `TestStatusNamesTheEndingCertificateOfAnAgentWithNoSource`.

**Cost.** Two handshakes a second on the leader. A round of 40,000 agents takes at least 5.5 hours, against 30 days of warning.
