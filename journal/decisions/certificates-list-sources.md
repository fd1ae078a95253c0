# An agent's rights come from its certificate (6.9)

**Problem.** Any agent's key wrote any source, and could then read its last three days. The key lies on a monitored host, so one broken host opened the fleet.
The right to read came from an act that the caller chose.

| Option | Outcome |
|---|---|
| Only a source's first writer reads it | [Built earlier](../bugs/security/agents-key-read-any-source.md). It [lost samples](../bugs/security/emptied-agent-could-not-fetch-its-own.md), since an emptied agent must fetch its own. |
| An agent reads only the samples that it wrote | Not built. No format keeps a writer for each sample, and it would not stop forged writes. |
| A list of sources in the catalog | Not built. Writes would need a controller, and raw nodes do not read the catalog. |
| An optional list in the certificate | The prototype. Every key stayed open by default, so it fixed nothing. |
| A default of `host=ID` | Not built. A wrong guess refuses a host's samples with a 400, which senders do not repeat. |
| A list that must be given, with `any` as a choice | Chosen |

The store checks the list before it looks at a source, so a refusal tells nothing of it. That covers samples, headers, rows of the table and the confirming of copies. Agents never could ask for metadata or labels.
The descriptions that come with a refused series are dropped. The older rules for what a writer reads stay, since they still narrow a key with `any`.

**Choices that a loss decided.**

- A resend of an unlisted source is an error, and not a refusal. An agent never resends what was refused.
- `--sources` with no name changes only the agents that have none. In the prototype, one command for a folder would have confined the central senders too.
- A damaged certificate is not renewed without its sources.

**Old keys** go on working, or an upgrade would refuse every write. Raw nodes see their callers' certificates, so status lists the unconfined ones, as a problem unless an admin chose that.
`terrace up --tls` gives `any`: its series may go to any agent, and its keys lie beside the authority's.

**Left.** A key can still give its own series any other labels, describe any metric, and return any pane, so it can falsify a sum over the fleet. Nodes are trusted not to lie. [Revocation](hosts-enrol-themselves.md) came later.

**Tests.** `TestANewAgentGetsNoCertificateWithoutItsSources`, and `TestAnAgentsKeyWritesNoOtherHost` on real processes.
