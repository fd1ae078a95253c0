machines:
  - {name: core, address: 127.0.9.1, run: {raw: 1, controller: 1, engine: 2}}
  - {name: us-east, address: 127.0.9.2, region: us-east, run: {aggregator: 1, agent: 2}}
  - {name: eu-west, address: 127.0.9.3, region: eu-west, run: {aggregator: 1, agent: 2}}
  - {name: us-west, address: 127.0.9.4, region: us-west, run: {aggregator: 1, agent: 2}}
  - {name: ap-south, address: 127.0.9.5, region: ap-south, run: {aggregator: 1, agent: 2}}
