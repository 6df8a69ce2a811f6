package wire

// Copyable is a pointer to a generated message.
type Copyable[Message any] interface {
	*Message
	Marshaler
	Decodable
}

// Copy returns a message that shares no memory with message. CloneVT shares the strings, which may point into a pooled buffer.
func Copy[Message any, Pointer Copyable[Message]](message Pointer) Pointer {
	copied := Pointer(new(Message))
	MustDecode(Encode(message), copied)
	return copied
}
