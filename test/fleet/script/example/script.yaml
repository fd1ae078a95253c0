model: {seed: 1, series: 500, services: 8, company: 8}
owners: 4
history: 2h
ramp: 10s
rate: 10
climb: [20, 50]
long: 1m
short: 45s
absent: 100
audit: 1
