# Settings of terrace@agent.service, for a host that is not in a fleet description.
# The keys are the flags of terrace agent. Other roles take ROLE.yaml in the same way.
raw-url: http://127.0.0.1:8500

# For a cluster on other machines, give the https addresses of the raw nodes' peer ports above, and:
# certs: /etc/terrace/certs
# region: eu
# To have the agent get and renew its own certificate, give this in place of certs:
# join-token: /etc/terrace/join.token
