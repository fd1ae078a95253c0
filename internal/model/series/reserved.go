package series

// ReservedPrefix starts the names of the metrics and labels that only Terrace itself may write.
const ReservedPrefix = "__terrace"
