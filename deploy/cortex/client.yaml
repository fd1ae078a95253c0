# How Terrace's nodes reach a Cortex that runs with the certificates described in cortex.yaml. Give this file as
# http_config in the fleet description, or as --raw-http-config. Paths are relative to it, and renewed files are taken up.
tls_config:
  ca_file: terrace/ca.pem
  cert_file: terrace/terrace.agent.pem
  key_file: terrace/terrace.agent.pem
  server_name: raw.terrace.invalid
