# Agents that were deployed by the manual lost every scrape (bug 31.2)

Two models that tested the release found it. With `sources: ['host={machine}']` and a `scrape-config`, the store refused all of an agent's scrapes, and status showed nothing.

**Cause.** Scrapes got the agent's id, `agent-web1-0`, as their host, and the certificate listed `host=web1`. No test ran a fleet with both confined certificates and scraping.

**Fix.** `terrace start` tells an agent its machine's name. Scrapes get that name if the certificate lists it and not the id.

| Option | Outcome |
|---|---|
| List the id in each certificate too | It does nothing for certificates that 0.5.0 has issued, and gives a host two names. |
| Refuse such a description | It is the manual's own. |
| Always use the machine's name | It renames the series of every fleet that works today, with `any` or `host={id}`. |
| Use the certificate's first source | With `[host=db1, 'host={machine}']` it writes another host's series. |

A description can still give an agent neither name, which is right if each target names its host. `terrace certs` warns of it.
Raw nodes now note each agent that sends a source which it lacks, or whose certificate they do not accept, and status names them.

**Test.** `TestAFleetThatIsDeployedByTheManualStoresItsScrapes`.

The first version chose anew at each scrape. A model that tested it moved an agent between `any` and `host={machine}`, and its target counted under both names.
An agent now notes in a file that it has taken the machine's name, and `terrace certs` does not take a scraping agent's id away.
`TestScrapesKeepTheirNameForAsLongAsTheCertificateAllows` and `TestAnAgentThatScrapesKeepsTheSourceOfItsIDWhenItIsConfined` show those.

**Left.** An agent that was widened, and then loses its folder, goes back to its id. Refusals for other causes than the certificate are still only in the sender's reply, the agent's metrics and the report of limits.
