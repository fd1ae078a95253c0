# docs/tasks/kubernetes.md has the steps.

# Required: the image of deploy/release, in your registry, with its tag.
image: ""
imagePullSecrets: []

# Required: the peer ports of the raw nodes, such as https://core1:8510.
rawURLs: []
# Agents are served by aggregators of their own region first.
region: ""

certs:
  # A Secret whose key "token" has a join token from terrace token. Each agent enrols with that and its pod's service account.
  joinSecret: terrace-join
  # A folder on each node with ca.pem and NODE.agent.pem, from terrace certs. If it is set, agents do not enrol.
  hostPath: ""

# The agent's folder on each node. It must outlive the pod, since it has the certificate, the scrapes that wait and the samples that mend a restored store.
dataPath: /var/lib/terrace/agent

# Agents use the node's network, so that they can scrape targets on its loopback. No other node connects to them.
# This port takes Remote Write and OTLP, and serves metrics and health.
port: 9201
# Puts that port on every address of the node. It then needs openPort too.
expose: false
# Says that whoever reaches the port may write this node's series, with no password.
openPort: false

scrapeInterval: 30s
# More jobs, as in Prometheus's scrape_configs. Every agent runs each of them.
extraScrapeConfigs: []

# More flags of terrace agent, and volumes for the files that they or a job name.
extraArgs: []
extraVolumes: []
extraVolumeMounts: []

resources:
  requests: {cpu: 50m, memory: 128Mi}
  # An agent refuses work past its --max-memory, which is 1 GiB by default. Keep the limit above that.
  limits: {memory: 1280Mi}

nodeSelector: {kubernetes.io/os: linux}
tolerations: [{operator: Exists}]
priorityClassName: ""
# While an agent is replaced, its node is not scraped.
maxUnavailable: 10%
