package header

// ShardWriters counts a shard's sources, and lists the agents that have added samples to them, in no order.
type ShardWriters struct {
	Region  string
	Sources int
	Agents  []Agent
}

// Agent is a writer with an address. Wrote is the Time of its newest record.
type Agent struct {
	Writer
	Wrote int64
}
