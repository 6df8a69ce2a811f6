package workcost

const (
	// InitialLimit is the least number of concurrent transactions that a client gets while servers are not saturated.
	InitialLimit = 64
	// MinLimit is the least that it ever gets.
	MinLimit = 2
	// SequenceModulus is that of wire.Request.Sequence.
	SequenceModulus = 1 << 14
)
