# Bugs: security

Whatever an entry's title says, only the bugs in [the known issues](../../../docs/known-issues.md) are still open.

- [An agent's key gave a healthy store a gap (bug 6.10)](agent-key-makes-a-gap.md)
- [An agent's key passed the limits by saying that it was resending (bug 6.11)](agent-key-passes-limits.md)
- [Any agent's key read any source (6.9)](agents-key-read-any-source.md)
- [With certificates, an emptied agent could not fetch its own samples (20.9)](emptied-agent-could-not-fetch-its-own.md)
- [An export logged a password (6.12)](export-logged-a-password.md)
- [A raw node's public port took any number of connections (6.12)](public-ports-took-any-connections.md)
- [A renewal let a former authority's keys back in (9.6)](renewal-let-old-keys-back-in.md)
- [An agent's key read every host's samples](bug-agents-key-reads-every-host.md)
- [An aggregator's key changed the plan, through an engine](bug-aggregators-key-changes-plan.md)
- [A certificate that had ended went on working](bug-connection-outlasts-certificate.md)
- [Status never named the ending certificate of an agent without sources](bug-idle-agents-certificate.md)
- [`bind` on a loopback machine exposed every public port](bind-exposed-every-port.md)
- [`terrace up` trusted a removed authority again](removed-authority-returned.md)
- [`terrace status` printed a label's control characters](status-printed-control-characters.md)
- [A web page could write to the embedded store](web-page-writes-to-the-store.md)
- [A team changed another's recorded total (36.12)](a-team-changed-anothers-recorded-total.md)
- [A team's rule mixed with a later sender (36.8)](a-teams-rule-mixed-with-a-later-sender.md)
- [A team's second group was not checked (36.1)](a-teams-second-group-was-not-checked.md)
- [Agents that were deployed by the manual lost every scrape (bug 31.2)](deployed-agents-lost-their-scrapes.md)
- [An exposed port took anyone's reads and writes (bug 36.4)](exposed-port-needed-no-password.md)
- [A confined host's former key wrote every host (bug 36.3)](former-key-wrote-every-host.md)
- [A revoked key worked at a node that was not handed the list (bug 36.6)](revoked-key-worked-at-another-engine.md)
- [A routine renewal narrowed a central agent (bug 31.7)](routine-renewal-narrowed-an-agent.md)
- [A host that was shut out ignored a valid token (bug 36.11)](shut-out-host-ignored-a-token.md)
- [A join token took the id of a running host (bug 36.5)](token-took-an-id-in-use.md)
- [Two teams recorded one series (36.2)](two-teams-recorded-one-series.md)
