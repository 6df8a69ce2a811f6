package wire

// The first bytes of the fields of an encoded Content.
const (
	contentValueTag = 1<<3 | lengthDelimitedType
	contentRefTag   = 2<<3 | lengthDelimitedType
)

// checkContent checks an encoded Content. It allocates only from the first field that a Content does not define.
func (c *checker) checkContent(encoded []byte) {
	const malformedMessage = "write has malformed content"
	for len(encoded) > 0 && (encoded[0] == contentValueTag || encoded[0] == contentRefTag) {
		field, rest, ok := CutLengthPrefixed(encoded[1:])
		c.require(ok, malformedMessage)
		if encoded[0] == contentRefTag {
			var ref Ref
			c.require(ref.UnmarshalVTUnsafe(field) == nil, malformedMessage)
			c.checkRef(&ref)
		}
		encoded = rest
	}
	var content Content
	c.require(content.UnmarshalVTUnsafe(encoded) == nil, malformedMessage)
	for _, ref := range content.Refs {
		c.checkRef(ref)
	}
}
