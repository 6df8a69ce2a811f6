package workcost

const (
	// InitialLimit is the least number of concurrent transactions that a client gets while servers are not saturated.
	InitialLimit = 64
	// MinLimit is the least that it ever gets.
	MinLimit = 2
	// MinCallLimit is the least for the calls on one server. They share one client, which would otherwise bear the
	// whole reduction that many small clients cause.
	MinCallLimit = 32
	// SequenceModulus is that of wire.Request.Sequence.
	SequenceModulus = 1 << 14
)
