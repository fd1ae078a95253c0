package pull

import "github.com/pellucid-freight/terrace/internal/platform/wire"

// PingAgent asks an aggregator whether an agent answers on a link to it. No other node can call one.
var PingAgent = wire.Method[wire.Peer, bool]{Name: "aggregator/ping-agent"}
